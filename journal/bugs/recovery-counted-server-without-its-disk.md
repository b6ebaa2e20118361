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

**Limit.** Without a kept directory or a running server, nothing named the members. [Replicas now store them](recovery-knew-no-members.md).

**Tests.** `controller_recovery::absent_members` in the controller's `core` tests.
