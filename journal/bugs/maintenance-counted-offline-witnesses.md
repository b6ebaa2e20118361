# `server maintenance` counted offline witnesses as remaining

**Found by** a model tester. With three of six servers dead, a fourth was "safe to stop", and after its stop no change could be acknowledged.

**Cause.** The check and the choice of the witnesses both counted every server that was not in maintenance.

**Fix.** Only online witnesses count. A server in maintenance leaves the set if the online ones would otherwise be no write quorum.

**Cost.** A maintenance waits while it would stop all changes.

**Test.** `count_no_offline_witness_toward_the_remaining_write_quorum`.
