# A learner's crash lost more than 5% of its copy

**Found by** `resume_rebuild_after_learner_crashes`, which once resent 7.0% of the volume on a loaded machine.

**Cause.** The base lane stayed at most 3% ahead of the proof, but nothing bounded the proof's lead over the learner's last durable
checkpoint. With that checkpoint stalled for 0.4 s in the simulator, the proof reached region 66 of 128.

**Fix.** The primary requests a checkpoint after each 1% of the allocated regions, and the base lane's window does not pass an
unconfirmed request. The request is repeated with each heartbeat. The primary decides because it counts allocated regions. The
learner's own rule used the volume's size, so on a thin volume each side would have waited for the other.

**Cost.** A rebuild copies at most about 4% of its volume per checkpoint of the learner, and thin volumes take more checkpoints.

**Test.** The scenario `limit_copy_beyond_learner_checkpoint`.
