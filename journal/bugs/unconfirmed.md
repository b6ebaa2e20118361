# Suspected bugs without a test

Model testers and model fixers noted these. None has a test.

## Seen, but not reproduced or traced

- With a saturated gateway link on a loaded machine, one of four runs had a false election, and in another a light volume got 2.6 requests per second.
- `refuse_old_session_after_primary_failover` failed once under heavy load, and its message was not kept. It then passed 24 of 24 runs under load.
- `lose_volatile_device_caches_under_load` and `change_shard_count_under_load_and_fail_over_on_every_shard` each failed once on two cores, and
  `rebuild_sparse_volume_of_16_tib` once exceeded its space bound in release 0.1.0. All four tests run unchanged.
- In release 0.1.0: requests of 11 s and 24 s under faults, and a small rebuild that was unfinished after 170 s.
- In recorded histories, requests took up to 16 s under faults, and one took 6.9 s without a fault on a loaded machine.
- In one simulator seed of an unfinished build, a learner with read errors had wrong content in a region that it had just copied. The proof caught it.
- After one recovery of restored controllers, a purged volume kept its name as `unconfirmed`, and the live one became `recovered-ID`.
- In simulator seed 9327569 at commit b806e6e, a primary with damaged files evicted both backups after an election. No catch-up ended within 30 s, and a snapshot was unreadable.
- In one random run, a snapshot vanished that no recovery plan had named. The tester's checker may have been wrong.
- One migration under QEMU 7.2's emulator corrupted the guest's kernel. With 8 KiB more guest memory, 150 passed.

## Reproduced, without a test

- A new cluster that reuses an old one's authority inherits the revocations that gateways and clients have stored, so its guests can hang.
- While a replica's server is dead, `grant remove` times out for a gateway that once read a snapshot. The removal is stored.
- If the servers are upgraded although a gateway's reload has failed, its guests stall until that gateway is restarted.

## By reading

- A node that has not yet received or stored a revocation learns it only from a leader.
- Credentials with a future date escape `credentials revoke` if no leader has seen them and the authority's serial log is absent.
- A gateway that was upgraded from 0.1.0 by a restart cannot tell which of two earlier clients was the writer.
- A controller recovery forgets which members are copies of each other, so two of them can outvote an intact replica.
- Restored controllers are accepted if they lack only a change that no replica has stored, such as the removal of an unused grant.
- Retries of `set-primary`, server modes and cluster-wide limits have no token, so they may undo a later change.
- A `volume attach` that races a `grant remove` can leave a reservation.
- A revocation does not wait for the servers if the gateway has already used newer credentials.
- A reconnecting reader that leaves during its handshake may lose its saved IDs.
- A learner that has verified one region of a group might replace the whole group's unreadable index frame.
- While a resize is pending and all controllers are paused, the volume refuses new connections.
- The leader can start to transfer its role to both followers at once.
- Existing shards can exceed a `memory_limit` that was lowered below 64 MiB per shard.
- On disks of a few GB, fast writes may get ENOSPC before retained items are purged.
- `NBD_OPT_INFO` reports a volume name with IDs as unknown.

The simulator still [accepts three kinds of failure](simulator-excuses.md).
