# A controller recovery compared revisions across timelines

**Found by** a model fixer, by reading, and shown in the controller's `core` tests. A model tester found the last case on real processes.

**Cause.** Restored controllers allocate the lost revisions and epochs again, and the recovery took the highest.

| Symptom | Fix |
|---|---|
| Two replaced replicas ran under restored controllers. One of the two histories was overwritten or listed as `obsolete` | The volume is `unconfirmed` if an epoch decreases or has two primaries, a removed replica returns, or the directory has only the later config. After an acceptance, the other replicas are `diverged` |
| A restored directory replaced the settings and disputes of running servers | The best replica's config decides if the directory lacks it |
| One replica got the config of a finished import again, and the volume became incomplete | Marks of other timelines are ignored if the primary or two replicas know the last writer and have no mark |

**Failed attempts.** The last fix first ignored only replicas with a shorter log, but that replica had caught up from the running primary. For the same reason it
could rank first, and the first fix then left an intact volume `unconfirmed`.

**Cost.** Such a volume needs `recovery accept` even if no guest wrote under the restored controllers. A recovered state has snapshot version 6.

**Second fix.** If the two configs fit one history, the inventories are those of two replicas that were merely replaced. Such a replica is now `diverged`, also if it
reports late, unless its timeline is the volume's, the directory has both configs, or its primary or all its peers have continued with the volume. If it is not in the
volume's config, it does not become a learner either, which had overwritten it after an interrupted election. That costs `recovery discard ID` instead of `--obsolete` for some
replicas that were only replaced.

**Not fixed.** Such a volume still continues with one history, without an acceptance. Requiring one would end the guests of volumes that never saw a restore. Telling the
cases apart needs each timeline's ancestors in the headers, and so new formats; that was not attempted. The highest revision still decides among one volume's names.

**Tests.** `controller_recovery::divergence`, where `require_acceptance_after_writes_under_restored_controllers_with_lower_epoch` is an expected failure.
The second fix was tested only there, not on real processes.

**Later.** [The lock and the new recovery rules](../controller-authority.md) replace this fix, and close its open cases.
