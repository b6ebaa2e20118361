# Rebuilds that stand still, and rebuilds that are only slow

Eleven of 740,000 simulator seeds failed. Five were faults of the product.

| Seeds | Cause | Change |
|---|---|---|
| 1 | A backup counted more regions of a clone as allocated than the primary. Its base lane waited for their proof, and the prover for a full group | An idle prover covers whatever is copied |
| 3 | A clone could read the source's newer versions over a damaged table page, until a merge replaced that page and forgot which were newer | The page keeps that flag |
| 1 | Records of 1.5 MiB on links of 1 MiB/s delayed the heartbeats of the log lane, so 23 session ends blamed a silent learner | A learner acknowledges every interval by itself |
| 4 | The checker took a disk for repaired while a flipped bit remained in an index frame that no recovery read yet | It tracks such bits until they are overwritten |
| 2 | It looked for latent damage before the last write had reached all members, and not in a clone that had inherited a lost page | It waits for equal logs, and gives the scrub time for that one case |

The first change alters most traces, and by itself made the slow seed and one checker seed pass. That proved nothing, so the others were
verified with it switched off.

## Noticing any deadlock

| Option | Assessment |
|---|---|
| The controller compares successive reports | It cannot tell a long digest from a stuck one |
| **The primary watches its phase, the base lane, and the hashing steps of both replicas** | The steps travel in acknowledgments. The same signal replaces the digest's fixed timeout, which restarted slow rebuilds forever |

A step was at first a whole batch of regions. Its several reads could outlast the timeout on a busy disk, so each read now counts.
No test or seed has shown that timeout.

A session is exempt while the volume cannot commit. Nothing is verified then, so a restart would discard the whole copy.

## Assertions

Asserting the stated precondition of `Log::compute_state` failed in 7 of the 11 seeds: the snapshot report broke it, without harm.
An assertion that epochs ascend in the log was removed again, because the message fuzzer showed that a peer can trigger it.
