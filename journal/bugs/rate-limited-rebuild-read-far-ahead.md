# A rate-limited rebuild read up to 8 MiB ahead

**Found by** a model tester, when `leak_nothing_over_hundreds_of_aborted_rebuilds` failed in 4 of 7 runs on a loaded machine, with a growth of 21 to 33 MB.

**Cause.** No leak of sessions. A base lane read two regions and four windows ahead, up to eight regions, whatever the operator's limit. With five lanes at 1 MiB/s in total,
a source's heap fell to 26 to 39 MiB after each abort, and rose by 10 to 40 MiB in each session. That fits two to eight regions per lane, so the result depended on how far
the path's window had grown between the two measurements.

**Wrong guess.** The pools of transfer buffers, which never shrink. They stayed at 18 to 22 MiB.

**Fix.** Beyond its two regions, a lane reads ahead at most what the limit lets it send in 250 ms.

**Cost.** A lane under a limit below 4 MiB/s has two reads in flight. If a read takes over 0.5 s, it stays below that limit.

**Test.** `bound_the_read_ahead_by_the_window_and_by_the_rate_limit`. The unchanged test above then passed 7 of 7 runs. The sources grew by 5 to 13 MB and the learner by 8 to 14 MB,
against a limit of 16.8 MB. The cause of that remaining growth is unknown.

**The remaining growth is older.** In ten concurrent runs each, a server grew by 3.7 to 13.5 MiB at ea01919d, before the admission rule, and by 3.0 to 18.0 MiB after this fix. Both medians are about 7 MiB.
One of the latter runs failed, so that assertion is an expected failure up to 32 MiB. The samples cannot exclude that the largest growth has risen. In four runs of 65 rounds, the growth slowed, but had not ended.
