# Rate-limited volumes filled the gateway's memory

**Found by** a model tester.

**Symptom.** Copies to 24 volumes with `--max-rate 1MB` ran. A 4 MiB write to an idle volume without a limit had no answer within 30 s.

**Cause.** A request reserves its memory before the rate limiter delays it, and all large requests waited in one queue for that memory.

**Fix.** Volumes with limits first reserve from a share that is 32 MiB smaller than the pool, so any request of another volume fits beside them.

**Second fix.** A model tester showed that a volume with a limit of 1,000,000 IOPS then waited for that share while the pool had room. A request now needs the
share only if its volume's limits take over a second for all that the volume holds.

**Cost.** If all volumes are throttled, 32 MiB stay unused. Throttled volumes can still delay each other's large requests.

**Test.** `write_while_rate_limited_volume_holds_gateway_memory` and `admit_request_within_its_limits_while_throttled_exports_fill_their_share`.
