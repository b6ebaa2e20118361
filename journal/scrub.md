# A scrub that converges

**Problem.** A backup lost its data file under a snapshot, and the guest wrote during the scrub. Damage remained while the volume
was `healthy`. There were four causes, and each has a scenario or a store test:

1. A repair skipped every version of a block that was overwritten meanwhile, including the snapshot's.
2. The queue of 32 repairs dropped its oldest, and the scrub read damaged ranges at 2,000 per second.
3. A replica that was catching up when its turn came was skipped for the whole pass.
4. Nothing read the frames of resident groups, the index log or the manifest until the next start.

| Option | Assessment (only the last was built) |
|---|---|
| Make each repair reliable: no drops, and a retry for each way of failing | An unbounded queue, and the next unknown cause leaves damage again |
| Repeat the pass | 15 days for 10 TiB |
| Keep a bitmap of the regions in which any read found damage, and read them again until they are clean | One mechanism for causes 1 and 2 and for unknown ones. The interval doubles, so damage without a copy costs little |

One guess was wrong: that replicas with interleaved damage block each other, because a peer answers only for a wholly intact range.
Answers with a prefix were built and removed again, since the scenario passed without them. The peer's failed read starts a
narrower repair of its own.

`volume verify` stopped at its first difference, and only a read starts a repair: 19 bad blocks needed 20 runs. It now compares
all regions, one per digest, and lists every difference.

An unanswered repair was repeated every 200 ms to every peer. The interval now doubles up to five failure timeouts.
Seed 714204171 showed the other unbounded queue: on a slow disk, retried reads requested 2,200 repair replies whose merges were
still waiting, and the server's WAL stood still for a minute. A replica now requests nothing while 32 merges are pending.
