# The simulator and what it found

## Design choices

**Durability at the instant of an acknowledgment.** Recovering two disks at each acknowledgment is the most direct check,
but a run has about 300 acknowledgments and a budget of 100 ms. Searching the disks for a write's bytes cannot see a trim,
or tell a truncated copy from a live one. So the simulated disk decodes each WAL write and marks its records flushed once it
and all earlier batches have completed. A real recovery from the flushed bytes runs when that count falls short, at 1% of the
acknowledgments, and at every promotion.

**The model.** Records taken from the network are not enough: a sole member commits records that it never sends. Records
taken from WAL writes were not enough either, which was a wrong guess that produced 18 false reports in the first 10,000
seeds: a checkpoint can save an unapplied record in the index log before it reaches the WAL. The model now also takes the
records that a recovery finds. A log is identified by its last position and the winning positions of the elections before it.

**Linearizability.** Using the acknowledged LSNs as the order would trust the product, and says nothing about writes that
were never acknowledged. The checker searches instead, per sector, and is tested against exhaustive enumeration on 100,000
small histories. An unacknowledged write must take effect before a later attachment first serves I/O, or never.

**Regression tests are scripts, not seeds.** Any change of timing gives a seed another run. Each defect below has a
script in `tests/scenarios/regressions.rs`, except the first, and each script failed with its fix removed.

## Defects

No run lost an acknowledged write or returned a stale read. All findings concern availability, repair or resource bounds.

| Defect | Seen as | Fix |
|---|---|---|
| A delayed config recreated a replica that had been removed. Its predecessor's WAL completions then reached it | Panic in 3 of the first 10,000 seeds | Configs older than the removal are ignored; fixed independently at the same time |
| The same after a volume's deletion, whose message had no revision | Panic in 1 of 30,000 seeds | `VolumeDeleted` carries one |
| A sole member with a corrupt block could never rebuild: only complete replicas answered repair requests, and all others were learners | Endless `SourceDamaged` | Every replica answers. A possibly outdated version is accepted only if its stamp equals the stored one |
| A table merge wrote a page that it had failed to read, so one transient EIO destroyed 256 entries | Endless `SourceDamaged` | The merge skips a page with lost entries |
| A repair that a process crash left in the volatile cache passed the scrub and was never flushed | The flushed replica differed in 9 of 10,000 seeds | A start flushes all replica files |
| A late repair reply replaced a newer block when its table page was unreadable at that moment | Found by reading the code for the fixes above; the script shows a guest EIO | Blocks that the log changes after the damage was found are excluded from the repair |
| A member that missed a new volume's first election could not create its replica and lost its vote. One more failure blocked all elections | 2 of 10,000 seeds never healed | The first election makes absent members learners |
| On a path that lost a request of every stream, the gateway reopened the stream and resent everything once per round trip | 19,000 streams in about a second, in 1 of 30,000 seeds | At most 100 streams per failure timeout |
| Retransmissions of one digest mismatch each counted, which raised the placement backoff to 600 failure timeouts | 1 of 100,000 seeds did not heal in time | A session counts once |
| A commit marker followed the next record in the WAL, so a recovery could find two windows of unapplied records | The log bound, in 1 of 100,000 seeds | The marker precedes the record |

## Latent damage on a replica that becomes the sole member

The set shrinks to one member when both backups are away for a few timeouts. If that member already has an unnoticed flipped
bit in its table, index log, WAL or manifest, or in a block that no learner holds, the volume stays unavailable, although
evicted replicas often hold everything. The simulator flips bits in metadata as often as in data, so it reaches this in 117
of 100,000 runs. Those runs are counted, not hidden among the healed ones. Two remedies were not built: a scan of the table
and a rewrite of the index log before the shrink, and forced recovery from an evicted replica. Forced recovery came later, and the
simulator now runs it in these cases: see [forced-recovery.md](forced-recovery.md).

## Review of the changed checks

A model that wrote none of these changes read the checks and their history. It ran no seed. Two checks were then
tightened, after which seeds 0 to 14,999 had no violation.

| Change | Verdict |
|---|---|
| The model takes records that a recovery finds (1a455c0) | Sound. Records from WAL writes take precedence, and the history check is independent of both |
| A damaged member counts as a holder if it was proven through the write's LSN (1a455c0) | Sound: the promotion is compared byte for byte |
| A superseded primary's acknowledgment needs min(2, set size) holders | Sound. The latest election's winner must also hold the write, and a current primary always needs two |
| For a superseded primary, any damaged member counted as a holder | Weaker than necessary. **Tightened:** the member must have flushed or proved the record, as for a current primary |
| A run with a damaged sole member passes (see above) | **A relaxation, not a correction.** Such a run skipped the final checks of all its volumes. **Tightened:** only the unavailable volumes are exempt; in 5,000 seeds, 10 such runs had 9 healthy volumes, which passed. Still open: a member that reads back intact qualifies if any of its files had a bit flipped, so another liveness defect could hide among the 117 |

## A false alarm after a forced recovery

One of 105,000 seeds at 88e69e8 (2078637) reported a missing version at a promotion. The volume had been recovered from
an unfinished rebuild, where the reference model adopts the survivor's content. It took a block's stamp from any stored
version with the bytes that the head reads. A snapshot's version held written zeros where the head had a hole, so the
model expected a version that the recovery rightly deleted with that snapshot. Adopting only stamps that the
head can see was half a fix: 175,000 more seeds had one (2317599) where the head's own tombstone hid such zeros. The model
now takes the newest visible version, tombstones included, and both seeds pass at that commit.
The scenario `unfinished_rebuild_drops_zeros_of_its_snapshots` fails with either earlier version of the model.
