# Suspected bugs without a test

Model testers and model fixers noted these. None has a confirmed cause and a test.

## Seen, but not reproduced or traced

- With a saturated gateway link on a loaded machine, one of four runs had a false election, and in another a light volume got 2.6 requests per second.
- `refuse_old_session_after_primary_failover` failed once under heavy load, and its message was not kept. It then passed 24 of 24 runs under load.
- `lose_volatile_device_caches_under_load` and `change_shard_count_under_load_and_fail_over_on_every_shard` each failed once on two cores, and
  `rebuild_sparse_volume_of_16_tib` once exceeded its space bound in release 0.1.0. All four tests run unchanged.
- In release 0.1.0: requests of 11 s and 24 s under faults, and a small rebuild that was unfinished after 170 s.
- With default retention, 239 deleted clones filled small disks, and one new clone was refused while the early purge was running.
- One migration under QEMU 7.2's emulator corrupted the guest's kernel. With 8 KiB more guest memory, 150 passed.

## By reading

- Many volumes together can use up a full disk's reserve with partial trims, because their allowance is per primary.
- A replica file that cannot be opened stops its server's start.
- Retries of a resize or of a change of limits identify the volume by its name alone.
- Credentials with a future date that no leader has seen escape `credentials revoke`.
- A controller recovery loses a rename that most replicas have missed.
- A recovery plan can omit blocks that the scrub or a guest read has just repaired.
- A former member that disputes the primary's content is still removed once three other replicas are in sync.
- The scrub starts at a random position after each restart.
- A lone restarted replica serves no snapshot if its unapplied log changes the list of snapshots.
- A retried `credentials revoke` may revoke newer credentials.
- On a multi-writer volume, two overlapping probes from unidentified processes may clear an absent writer.
- A reservation outlives its gateway's grant.

## What the simulator still excuses

- A forced recovery, or an unreadable snapshot, after the set has shrunk to one damaged member.
- Damage at a promotion that is in the WAL, the index log or a manifest, or that follows the learner's first session.
- It removes a destroyed server for which an election waits, as an operator would.
