# A refused transfer of the leadership was repeated only after a minute

**Found by** one failure of `attach_volume_while_gateway_is_partitioned_from_leader`. A model reviewer found the probable cause in openraft's source.

**How it showed.** A gateway that reached only the followers got no leader within the 10 s of its attachment.

**Cause.** `transfer_leader` only queues the transfer, and its target can refuse, as when its log is not flushed. The leader never checked the outcome, and skipped that follower for 60 s.
The original failure was not reproduced.

**Fix.** The backoff of 60 s follows only a transfer whose target has become the leader. A refused one is repeated at once, and then with a doubling delay.

**Cost.** None known.

**Tests.** `repeat_refused_transfer_without_backoff`. The test above is an ordinary test again.
