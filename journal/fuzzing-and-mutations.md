# What fuzzing and mutations found

## Fuzzing behind the checksums

Random damage to a disk almost always fails a CRC, so the earlier tests never reached the code that trusts a decoded WAL
batch or index frame. One option was to skip checksums under `cfg(fuzzing)`, which would put a switch in the product and
leave CI without the test. The target repairs the checksums instead. CRC32C is linear, so it needs no salt.

| Finding | Found by | Fix |
|---|---|---|
| Peer messages drove a server past a 256 MiB allocation limit | The 18th seeded input | `Message::is_well_formed` bounds trims, writes, base chunks, repairs and watermarks before any replica sees them |
| An edited WAL drove recovery past a 4 GB address space limit | The first 1,000 seeded inputs | A batch with a record outside the same bounds does not decode |
| A manifest sequence near `u64::MAX` overflowed | `metadata_recovery`, within 200 inputs | Such a copy is malformed; so is one with an extreme boot or index generation |
| A backup's `BaseProgress` with an extreme window overflowed on the primary | Seeded input 3300 | The fields of base-lane assignments and progress reports are bounded too |
| Recovery could return a log with a gap, on which the server asserts at every start | Reading, while writing the target's checks | The replica is cleared and rebuilt |

The two memory failures were not minimized. They ended with the bounds; the likely cause is a trim, which allocates per
region, of up to 2^24 regions. Senders check the bounds in a debug assertion, so every simulator run shows that a correct
node stays within them.

`metadata_recovery` also reached 713 MB. That was not a defect: a manifest may name a WAL of up to 8 GiB, and recovery
reads all of it. Without those edits the target stays at 62 MB. `nbd` and `wire_format` found nothing.

With coverage instrumentation `server_messages` runs 58 to 118 inputs a second, against 1,600 seeded ones without, so the
seeded test does most of the searching in a short run.

## Mutations that the proof masks

Without the merge rule or the learner's session check, the cluster still heals: the proof rejects the learner and the
region is copied again. Making those mutations disable the proof too would have credited them with the proof's failure.
Mutations therefore form a set, and each of the two runs both alone and on top of `SkipDigestComparison`, with that
mutation alone as the control.

## Review of the changed scripting test

`held_appends_delay_a_write_until_they_are_released` required exactly two held appends, and since cb841be requires two
destinations. A model that did not write the change read it and found it as strict for its purpose. A heartbeat can
reveal the gap and cause a retransmission, so the count was not an invariant. Heartbeats are another message kind and
cannot satisfy the assertion. The write must still wait, then succeed and be read back.
