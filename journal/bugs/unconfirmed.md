# Suspected bugs without a test

Model testers and model fixers noted these. None has a test.

## Seen, but not reproduced or traced

- With a saturated gateway link on a loaded machine, one of four runs had a false election, and in another a light volume got 2.6 requests per second.
- `refuse_old_session_after_primary_failover` failed once under heavy load, and its message was not kept. It then passed 24 of 24 runs under load.
- `lose_volatile_device_caches_under_load` and `change_shard_count_under_load_and_fail_over_on_every_shard` each failed once on two cores, and
  `rebuild_sparse_volume_of_16_tib` once exceeded its space bound in release 0.1.0. All four tests run unchanged.
- In release 0.1.0: requests of 11 s and 24 s under faults, and a small rebuild that was unfinished after 170 s.
- In recorded histories, requests took up to 16 s under faults, and one took 6.9 s without a fault on a loaded machine.
- In one random run, a snapshot vanished that no recovery plan had named. The tester's checker may have been wrong.
- One migration under QEMU 7.2's emulator corrupted the guest's kernel. With 8 KiB more guest memory, 150 passed.
- Once, at a high load, `volume delete` was refused as attached just after a disconnection. It then passed 150 times.
- Once, `status` said `healthy` just after three full servers had restarted. The scenario `report_no_health_while_full_servers_restart` does not reproduce it.
- In two recorded histories with many creations and deletions, rebalancing had not ended after 110 s.
- With 1,024 descriptors and 238 retained volumes, about every fifth cycle of a clone and its deletion took 3.5 to 6 s.

## By reading

- A migration's source with a read-only client admits a second writer while both it and the primary lack the config with the destination's writer.
- After an upgrade from 0.1.0 by a restart, an earlier client without a known start time is not fenced by another earlier client's write.
- A backup that misses both the promotion and the next eviction of a learner keeps the epochs of the earlier eviction. That matters only after 128 elections of a degraded volume.
- A clone serves a block that is disputed in its origin if the clone has only one member, or if its majority has one source and the origin's replicas that show this are gone.
- `status` may show a follower of the previous release as caught up after a command that it cannot decode.
- After a controller recovery without a directory, the name of a volume without any reported replica has no fence.

The simulator still [accepts three kinds of failure](simulator-excuses.md).
