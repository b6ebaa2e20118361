# A server panicked if its disk stalled during its start

**Found by** a model tester, on real processes. The disk hung for 2 s after one shard had opened, while another still read its WAL.

**Cause.** A shard reports a stall with a heartbeat at once. The coordinator treated any message before the start as unreachable.

**Fix.** The coordinator drops such messages, and still waits for the content of every shard. The first regular heartbeat reports the stall again.

**Cost.** None.

**Test.** `wait_for_an_opening_shard_despite_a_message_of_an_open_one`.
