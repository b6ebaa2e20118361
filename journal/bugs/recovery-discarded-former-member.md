# A forced recovery discarded data that a former member still had

**Found by** a model fixer, who examined what the simulator accepted after damage to a sole member.

**Symptoms.** The member that was evicted last, B, had every saved write in each case.

- The sole member was lost during B's catch-up. The default plan chose a replica that had been evicted earlier, and deleted B.
- `--from B` deleted all snapshots.
- The sole member had lost an index frame. The default plan zeroed its regions, deleted the snapshots, and deleted B.

Each plan stated its loss, but not that another choice avoided it.

**Causes.** A catch-up marks a replica incomplete, and the recovery treated it like a new copy. A primary without stamps cannot tell whether B's blocks are current, so no repair used them.

**Fix.** An incomplete replica keeps the snapshots up to its lowest watermark, unless it is suspect or a proof has failed. In the other two cases there is no default plan, and the
refusal names both choices.

**Cost.** The operator must pass `--from`, also when B has nothing better, and must stop a running primary to choose B.

**Remains.** The plan for B still says that any write may be lost, because the inspection does not report watermarks. A sole member with a shortened log and no other damage is
still preferred to an incomplete B.

**Tests.** The scenarios in `interrupted_catch_ups`.
