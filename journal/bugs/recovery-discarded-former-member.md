# A forced recovery discarded data that a former member still had

**Found by** a model fixer, who examined what the simulator accepted after damage to a sole member. A model tester showed the last two cases on real processes.

**Symptoms.** The member that was evicted last, B, had the lost data in each case.

- The sole member was lost during B's catch-up. The default plan chose a replica that had been evicted earlier, and deleted B.
- `--from B` deleted all snapshots.
- The sole member had lost an index frame. The default plan zeroed its regions, deleted the snapshots, and deleted B.
- A member's log was shortened by an old disk or a damaged WAL. The default plan chose it, and deleted the incomplete B.
- One of two members was lost, and the other had a damaged block. The default plan zeroed it, and deleted B.

Each plan stated its loss, but not that another choice avoided it.

**Causes.** A catch-up marks a replica incomplete, and the recovery treated it like a new copy. A primary without stamps cannot tell whether B's blocks are current, so no repair used them.

**Fix.** An incomplete replica keeps the snapshots up to its lowest watermark, unless it is suspect or a proof has failed. There is no default plan while another former member is online,
if the survivor is damaged, or if that member's log is longer and it may have been in sync later. The refusal names both choices.

**Failed attempt.** The first fix compared only evicted replicas with each other, and considered damage only on a sole member.

**Cost.** The operator must pass `--from`, also when B has nothing better, and must stop a running primary to choose B.

**Remains.** The plan for B still says that any write may be lost, because the inspection does not report watermarks. An offline B does not prevent a default plan, which lists it as dropped.

**Tests.** The scenarios in `interrupted_catch_ups`. Two tests of the ranges in a damaged survivor's plan now name that survivor.

**Superseded** by [one rule for last copies](../last-copy.md), which closes the remaining cases.
