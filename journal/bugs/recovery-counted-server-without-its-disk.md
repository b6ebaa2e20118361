# A controller recovery counted a server without its disk as a present member

A model tester found this on 9ef9fcb.

**Symptom.** Of the two servers that had a volume's latest writes, one was left out of the recovery and the other started without its disk. A
stale member and a long-replaced replica reported. The recovery listed nothing, and the volume served old data in 512 of 512 blocks.

**Cause.** `is_confirmed` counted the members whose *servers* had not reported. A server without its disk reports an empty inventory.

**Fix.** A member of the newest known config is absent unless its own replica is reported and can vote. With two absent members, the volume is
`unconfirmed`. The kept directory may be old, so the rule is waived if three complete replicas report that are members of that config or were
created after it. Log entries of controller format 3 replay with the earlier rule.

**Cost.** A volume needs `recovery accept` if two of its members were replaced since the kept directory was copied, no running server has a
newer config, and only two replicas report.

**Limit.** Without a kept directory or a running server, nothing names the members, so a server without its disk cannot be told from one that
never had the volume. The recovery then still confirms the stale volume, which `confirm_no_stale_volume_without_known_config` shows as an
expected failure. No fix was implemented. Storing the members in each replica's header would name them, but changes the disk format and the
inventory. Requiring three replicas would demand `recovery accept` for every volume of one dead server after a power loss.

**Tests.** `controller_recovery::absent_members` in the controller's `core` tests.
