# Forced recovery

**Problem.** With two replicas gone, the third cannot prove that it holds every saved write, so no election ends. The
simulator also had 117 runs in 100,000 whose only replica had latent damage. A loose rule exempted those from its checks.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| How to keep the lost history out | A lineage ID on every stamp and watermark; or new replica IDs | New IDs. The survivor becomes the only member and no config names the others, so a returning server deletes its replica by the existing rule. The cost is a full copy, even onto a stale replica that was nearly right |
| Confirmation | A `--yes` flag; or a plan with an ID | A plan. With a flag, what runs need not be what was read: a server can return in between. The controller refuses a plan whose epoch, members or offline servers have changed |
| Finding damage | Remember what failed rebuilds hit; or read the whole replica | Read it. A rebuild stops at the first damaged region, so the other way needs one recovery per region, each with a statement that is too small |
| Discarding damage | A store operation; or trim records | Trim and snapshot-deletion records, listed in the config until the next promotion. No guest writes while the set has one member, so each new primary can repeat them safely |
| A gateway with a later saved position | Let it continue; or fence it | Fence it. Its guest's page cache is ahead of the disk. It also never presents that position, which would make the survivor mark itself as rolled back |

## What was wrong at first

- **Repair replies named only their server.** After a recovery, a lost server can be a target again while its old replica still
  answers, with other data under the same stamps. Found by reading each message that has no session. Replies now carry the
  replica ID; `repair_reply_of_lost_history_is_refused` covers it.
- **A plan was to be tied to `config_version`.** In the damaged case, failing rebuilds change it all the time, so no plan could
  be confirmed. It is tied to the epoch and the members, and to `config_version` only if the survivor is a learner.
- **Half-built replicas were refused outright.** 3 of 9,000 seeds then ended with nothing to recover from: damage had destroyed
  the sole member's index, and each learner was in a rebuild. It is also the likeliest real case, because two members are all
  there is exactly while the third is rebuilt. `--from` now keeps such a replica, the plan says that any write may be lost, and
  its snapshots are deleted. The simulator restarts its model from the bytes on that disk.
- **The simulator accepted only lossless recoveries at the end of a run.** Seed 1102 destroyed the sole member and left an
  evicted replica, for which the lossy plan is the right one.
- **A lost primary could reset the survivor** (seed 4284176 at b58fb37). The survivor was a complete learner whose session had
  not started. The primary's `StartRebuild` arrived after the recovery had committed and before its config, so the sole
  member was incomplete and gave up its vote. An inspected replica now refuses rebuilds until its config version changes.
  The refusal is not durable: after a restart in that window, the operator needs a second recovery, with `--from`.
- **The simulator took real damage in a half-built replica for a false report** (seed 4276349 at b58fb37). The base lane
  overwrites in place without the WAL, and the learner crashed before its checkpoint. A resumed rebuild sends those blocks
  again, but a recovery cannot, and the plan rightly named them. The check now exempts only an incomplete survivor's blocks
  that lie in unverified regions and were written after their watermark.
