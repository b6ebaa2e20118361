# Formats of the controllers and the wire

The snapshot and all messages were postcard, which has no field tags. A thread-local variable told 70 fields whether to decode. The log was JSON, whose unknown
fields a follower dropped silently. Old entries had to keep their effect, so the state machine kept five superseded commands and four flags for old rules.

## Old log entries

At an upgrade, each controller has its own snapshot index and may have an uncommitted tail. All must end with equal states.

| Option | Result |
|---|---|
| Translate old entries to new commands | Rejected. Rules for writers, disputes and recoveries changed in the same release, so the result would depend on the snapshot index |
| Each controller replays its whole log and converts at its start | Rejected. It would apply an uncommitted tail that the others truncate |
| Require a snapshot and an empty log before the upgrade | Rejected. Released builds have no command for that, and a killed cluster must open |
| A frozen state machine, converted at the first new entry | Chosen. Raft already agrees on that position, and treats old entries like any other |

The frozen crate has about 7,000 lines. A script copied the state machine with the protocol and API modules (10,800 lines), then deleted what the compiler
reported as dead. It depends on no other crate of the workspace, so it is never rebuilt. The conversion uses macros that list each field. A conversion by field
name through a generic value would have been shorter, but a missed rare variant would fail at a user's upgrade instead of at compile time.

A snapshot that is taken before the conversion must stay in the old format, because more old entries can follow it. I first meant to leave the core empty until
the conversion. That is wrong: some API reads need only confirmed Raft leadership, which precedes the leader's first entry. The core gets a converted copy.

## Unknown fields

Tags alone let controllers diverge, because an older one skips a field that changes an entry's effect. minicbor has no option to refuse unknown fields, and it
decodes an unknown variant in an `Option` as `None`. A controller therefore encodes what it has decoded and compares the bytes. So a new field must encode to
nothing while it is unused, which a rolling upgrade needs anyway. prost was not tried: it needs a second set of types, without Rust's enums and newtypes.

Three alternating runs in the `dev` profile, on a loaded machine, with the state of the controller's `scale` test at 40,000 volumes:

| | postcard | Tagged |
|---|---|---|
| State | 10.8 MB | 12.9 MB |
| Encoding it | 444, 431, 388 ms | 339, 330, 291 ms |
| Decoding it, for the tagged state with the comparison | 837, 687, 647 ms | 929, 817, 718 ms |
| Idle heartbeat | 48 bytes | 59 bytes |
| Decoding it | 2.6, 2.6, 2.5 µs | 1.6, 1.6, 1.5 µs |

## Deleted volumes

A `~` in the name marked a deleted volume. A separate `lifecycle` field beside a plain name would have compiled without changes, and silently made grants, fences
and snapshot readers treat a deleted volume as its successor of the same name. `VolumeName` holds both and encodes them separately, but still compares as `db~ID`.

## The cluster ID

A new cluster used to count its IDs from a random value, because data messages name no cluster. The hello now does, at no cost per message. Three cases needed a rule:

- An empty server learns its cluster late. It withholds its hello until then, and closes its connections if a controller recovery changes the ID.
- A gateway's shard could have a snapshot of one cluster open and attach a volume of another. It now ignores other clusters while it has either.
- Controllers cannot refuse by cluster ID, because empty controllers must hear the servers before a recovery. Their commands already name the cluster.
