# Guarding the rolling upgrade

## Problem

Data messages are untagged postcard. The hello negotiated a version, but no encoder received it. Golden bytes covered four messages, and the only mixed-version
test ran one build. So a new field in `Acknowledgment` passed every test and broke every rolling upgrade. No fixture had data of 0.3.1.

## How an encoder learns the version

| Option | Result |
|---|---|
| A frozen copy of all message types for version 7, with conversions | Not built. About 45 types would exist twice, and each message to an old peer would be converted |
| Tagged CBOR for data messages | Not built. Version 7 still needs the old layout, and each request would pay for the tags |
| Each core asks for its peer's version, and builds the old or the new message | Not built. A message is queued before its connection exists, and the peer may have gone back by then |
| A thread-local version that two `serde(with)` modules read | Chosen. A new field or variant takes one line |

A link queues and fragments messages while it dials, so it cannot know their version yet. It encodes them for the latest, and decodes and queues them again if the handshake
yields an earlier one. Keeping the messages beside their fragments was rejected, because every connection would pay for what only an upgrade needs.

A connection to the leader keeps the version of its handshake after a finalization. That is harmless, because it carries only tagged messages, which wait for the cluster version.

## Golden frames

The code of 5d5b333d has written 135 messages, as JSON and as bytes. All numbers differ, and each boolean of a struct has its own pattern, so that swapped fields change the JSON.
The test has no samples in Rust, which every new field would have to edit.

A list of enums would miss the next one. The test finds them from the decoder's errors instead: a variant index is the only varint whose value 127 is refused at once. At each
such offset, every index that the decoder accepts must start a golden frame. So a variant needs a sample at every position at which its enum occurs.

## Raft entries

The recorded transitions covered only 0.3.0. The state machine of 5d5b333d has now recorded its core tests, with every fixture finalized at version 7. Of 20,562 commands, the 14,749 in
histories with a new kind of command or a new pair of kinds were kept. They cover 64 of the 76 variants of `Command`, in 105 kB.

## The check with two builds

A release build of 5d5b333d without LTO and at optimization level 1 takes 19 minutes of CPU time. `scripts/test` starts it first, at the lowest priority, and needs it last. The check
runs alone after the other tests, and took 74 s on a machine with a load of 100. It passed 12 of 12 runs at such a load. A `dev` build was rejected, because a debug assertion of a released commit cannot be fixed.

| `Acknowledgment` | Golden test | `scripts/check-upgrade 5d5b333d` |
|---|---|---|
| Unchanged | Passes | Passes |
| With a plain new field | Fails, and names the message | Fails in the first half of the upgrade: the volumes stay degraded |
| With that field and `field_since_v8` | Passes | Passes |
