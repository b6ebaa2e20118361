# The scrub started at a random position after each restart

**Found by** a model, by reading. A simulator scenario confirmed it.

**Symptom.** A server had 64 damaged blocks, and restarted 20 times with enough time for more than two passes in all. Four blocks stayed damaged.

**Cause.** The [earlier fix](scrub-restarted-at-first-block.md) chose the first region by the boot ID, so the boots' ranges overlapped and left gaps.

**Fix.** The manifest holds the position in a last field, which older manifests lack. A pass visits the replicas in the order of their volume IDs, from that position
and back to it. The interval between saves doubles from 250 ms to 30 s, so a short boot keeps most of its progress. A restart drops pending repairs, so the saved position
stays before new damage for one interval. It does not wait for the repair, because one block without an intact copy would then stop it.

**Cost.** One write of both manifest copies per interval while a pass runs.

**Test.** `repair_all_replicas_in_one_pass_despite_restarts` in the simulator.
