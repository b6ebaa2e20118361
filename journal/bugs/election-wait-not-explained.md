# The status did not say how to end an election's wait

**Found by** a model tester. After a power loss with one server absent, neither `status` nor `volume show` named `server remove`. On three servers that command
restored I/O, and then exited with 1.

**Causes.** Only the refusal of a forced recovery described the wait. `server remove` counted only the replacement of all replicas as a success.

**Fix.** A volume's status has `election_wait`, which both commands print. If the volumes that waited for the server are available, a removal without a
spare server reports that they are degraded, and exits with 0.

**Cost.** None is known; nothing was measured.

**Test.** The fault test `advise_and_complete_removal_of_awaited_server_without_a_spare`.

## Why two of three members still do not resume unaided

Release 0.1.0 promised both that, and that a saved write survives the rollback of one disk. The two promises contradict each other. Take members X, Y and Z, a
power loss of all nodes, and these two histories, in which Z does not start:

1. A write is sent, reaches only Z, and is not acknowledged.
2. The write is saved on X and Z. X is then restored from a copy that was taken just before it.

If no heartbeat was committed in between, the disks of X, Y, the gateway and the controllers are equal in both. A rule that resumes in the first history
therefore serves old data in the second. Any two members save a write, so it does not matter which of them was the primary. Only a third durable record of each
acknowledgment would separate the histories. On the third member, it would let one slow server stop all writes. On the controllers, it would put them in the data path.

Elections do proceed unaided where that is safe: with the last primary or a quorum that has not restarted, and with all members.

**Rejected, without being built.** A gateway that survives the power loss could tell the controller its last saved position. That is only a lower bound of what
is committed. It omits the deletion of a snapshot, and a write that a read has returned before its acknowledgment arrived. An election could drop those.
