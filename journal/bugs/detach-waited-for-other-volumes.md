# Changes of other volumes delayed a detach

**Found by** a model tester. Beside 500 to 1,900 opens per second of other volumes, `volume detach` took up to 8.2 s of its timeout of 10 s.

**Cause.** A heartbeat has one fingerprint for all of a server's configs. The server counted as synchronized only if that equaled the committed one, and under such a load nearly every heartbeat crosses an update.

**Fix.** The leader keeps each server's superseded fingerprints with the times of their replacement. A heartbeat with one of them proves that the server has every change from before that time.
A server's shards get their configs and the request for a heartbeat through the same queues, so their sum is such a fingerprint too.

In the tester's script, at about 800 opens per second, the slowest of the first 15 detaches took 6.1 s before and 0.1 s after.

**Rejected.** A revision per volume in the heartbeat needs a new field, which the servers of 0.3.0 lack.

**Cost.** Up to 24 KiB per server in the leader, and two hashes per changed config. A server that is over 1,024 commands behind counts only once it has caught up.

**Test.** `acknowledge_detach_although_every_heartbeat_crosses_a_change_of_another_volume`.
