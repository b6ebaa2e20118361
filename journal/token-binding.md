# Only the controllers record who may write

## The problem

Release 0.3.1 let every client with a token supersede the previous one, and remembered the loser in a durable file of the gateway. The same file remembered what each TLS
reader had opened. So a second record of writers existed beside the controllers', in code that the simulator did not run. A failed save readmitted a superseded
client. And the documented way to get a token, `volume attach`, also lifted the fence against an old guest with a plain name.

## The rules

Each token has a `TokenBinding`, which the gateway changes in the `UpdateWriter` commit that precedes a write.

1. `client` is the credentials name of the first connection, or the socket. Every other client is refused, so none is superseded by another name.
2. `is_spent` makes every later attachment refuse the token. The gateway sets it before a connection supersedes an open one, and before the only connection of a
   single-connection token. It clears the flag only in the first case, and only after every superseded connection has ended at its peer.
3. Over TLS, exports and bitmap bases need IDs. A name then reaches no other data, and no reader needs a record.

A crash loses nothing, because the flag is already committed. That closes the failed save. A controller recovery can restore a token from before its binding.
Every update therefore repeats the binding, and the gateway confirms a restored token only after that update.

## Two clients with one token and one name have no fix

Let the gateway see connection 1, which writes and is reset, then connection 2, which writes and is reset, and then connection 3. All have one token and one certificate.

| History | Connection 1 | Connection 2 | Connection 3 | Required answer to 3 |
|---|---|---|---|---|
| One guest, two network faults | A | A | A | Admit it, or the guest loses its disk |
| Two guests | A | B | A | Refuse it, or A's resent write overwrites B's |

NBD has no session ID, each TLS connection has fresh keys, and a proxy or two guests on one machine give equal addresses. B may send any request that A may send. So both
histories can give the gateway the same input, and any rule answers both alike. A rule that refuses connection 3 must also refuse connection 2, or it refuses a guest that it has
just readmitted for the same evidence. That rule is `--single-connection`: safe for every client, but without reconnection. It is not the default, because every restart of a gateway would fail its guests.
`refuse_second_connection_of_single_connection_token` and `refuse_client_of_single_connection_token_after_connection_reset` replace the expected failure.

## Options

Only the chosen options were built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Bind the name, and record nothing else | The first plan. It would readmit a paused client with its successor's name after a mere restart of the gateway, which release 0.3.1 refuses |
| Commit `is_spent` in the background | The failed save again, with the controllers in place of the disk |
| Commit it before the superseding connection is admitted | **Chosen.** While the controllers are down, a TLS client reconnects only after the gateway has noticed the end of its earlier connection, which takes up to 30 s |
| Leave the socket unbound | A local client would supersede a TLS client, which returns after a restart. Binding it costs one commit at a token's first connection |
| Delete the gateway's file at once | The controllers cannot store a binding before cluster version 8, and a client that 0.3.1 has superseded could be the first to reconnect |
| Keep that file's format for tokens without a binding | **Chosen.** `earlier_tokens.rs` binds the first name, records each superseded connection that is still open, and keeps the refusals of 0.3.1. Its first version lacked the second part, so a restart before the finalization readmitted a client that 0.3.1 refuses. The finalization gives every token a binding, so the next release can delete it |
| A field in `VolumeUpdate::Attach` for one connection | An idempotency token is hashed with its update, so a retry across the upgrade would issue a second token. Hence a new variant |
| Remove the former behavior of `volume attach` | Nothing could lift a fence before the finalization, or reserve a volume for a fixed libvirt definition. Hence `--allow-plain-name` |
| Delete `+force` | Only its takeover duplicated `volume attach --force`. A tool that reuses one process across rollbacks still needs the rest |
| Store the attachment enum | Replicas, gateways and release 0.3.1 read its four fields. So `AttachmentState` is decoded from them, and one function stores each transition. The recorded commands of two releases, 19,870 in all, keep their effect byte for byte |

## What remains

- `ClientLedger` has the rules for local processes, and the simulator runs it across restarts of a gateway. The runtime only stores it and proves exits.
- `ExportRequest::is_forced` remains for the simulator's scenarios. The controllers need it as long as a gateway of release 0.3.1 may have `force_attach`.
- Before the finalization, a connection that supersedes an open one is refused while the gateway cannot save its file. Release 0.3.1 admitted it, and a restart then readmitted the first. A token's first
  connection is still admitted, so that an unwritable directory stops no guest during the upgrade. The next process then admits any one name.
- Every `volume attach` and `volume unfence` readmitted the original of a cloned machine, because the record did not name its gateway. From cluster version 8 it does, and only a command that admits
  that gateway's plain names readmits it. `readmit_displaced_machine_only_with_the_plain_names_of_its_gateway` tests that.
