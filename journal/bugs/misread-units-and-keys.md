# Units and a misplaced key were misread without a message

**Found by** a model tester, on release 0.1.0.

| Input | Was read as | Cause |
|---|---|---|
| `replacement_delay = "5M"` | Five months, so no dead server was replaced | That is the unit's meaning in `humantime` |
| `metrics_address` below `[members]` | A fourth controller, so a new cluster elected no leader | A TOML table extends to the end of the file |
| `--max-rate 100Mb` | 100 MB/s | `bytesize` ignores case |

**Fix.** Each is refused, with the form to use. Options and node configurations share one parser of durations.

**Cost.** Months must be written out.

**Test.** `misread_input::refuse_ambiguous_units_and_misplaced_keys` in the deployment tests.
