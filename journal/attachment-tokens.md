# Attachment tokens, and one rule for plain names

[Token binding](token-binding.md) has since replaced the gateway's file of TLS clients, and the default of `volume attach`.

## The problem

NBD has no session ID, and a client resends its unanswered writes on a new connection. The gateway guessed who a client was from seven kinds of identity, and when it had
gone from connection counts, TCP acknowledgments and timeouts of 10 s, 17 s and 5 minutes. Each wrong guess was a second writer or a guest without its disk.

A model tester reproduced the worst case in 3 of 3 runs. The gateway crashes, and the writer opens and closes an unrelated connection. That counted as the return of the
lost one, so a second process was admitted, and the first one's resend overwrote its acknowledged write. Five known stalls had the same cause. The decisions were
spread over the core, the runtime and a file, so the simulator ran almost none of them.

## The rules

1. A client writes only after the controllers have committed its token or its process to the volume's `WriterRecord`.
2. Only a command issues or ends a token. A command that ends a used token also ends the gateway's attachment.
3. A process leaves the record when it has exited, or has closed all its connections and lost none. A new attachment counts every inherited process as having lost one.
4. A writable connection ends the earlier TLS connections of its token.

## Why they suffice

Suppose that writer B has written after writer A, and that a later write of A succeeds. By rule 1 both were in the record, which holds one writer, so A left it before B entered.

- A is a token. Its value is a revision, so it never returns. Its old connections belong to an ended attachment, which the primary refuses before it serves B's. A gateway
  with a stale config can admit A only to that attachment.
- A is a process that has exited. It sends nothing. Its queued writes precede B's in the gateway's queue, or have a lower generation.
- A is a process that has closed every connection itself. It has given up their requests, so its next connection is a new writer, which waits for B.
- An operator has removed A by force. That fences its gateway, until an operator states that A has stopped.

An update of the record names its attachment and has a version, so a late one cannot remove a writer. A process is its PID namespace and PID: two processes with both
equal never run at once, so mistaking one for the other is safe. The start time and the pidfd inode detect reuse, which matters for liveness, and for `nbd-client`, whose
connection outlives it. An equal start time overrides a changed boot ID, because an emulated `/proc` can change that ID.

The argument assumes that a local client which closes its own last connection does not resend its writes.

## Options

Only the chosen options were built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Tokens only; a plain name is read-only | The smallest code, but it breaks `qemu-io "$(tervol volume uri db)"` and every fixed libvirt definition |
| A process keeps a plain name until it exits | A script could not close a volume and then roll it back or delete it |
| The same, but only after a lost connection | **Chosen.** It counts nothing. A process that outlives a gateway's restart and then closes the volume still holds it, until a forced command. The soak test and the history check needed that command |
| Release such a process at its last close, and refuse it for good once another has written | Safe, but it needs a list that follows the volume's name, a bound for it, and the old guess about which connection has returned. A stray tool could then take a paused guest's disk |
| Keep the file of writers beside the socket | It admits a new writer without the controllers, but only while a reader holds the attachment. It needed a replay protocol, and let a handoff's source admit a second writer |
| The controllers are the only record | **Chosen.** A new writer's handshake waits for a second commit, which used to run in the background. The attach request could carry the first writer, if mass starts need that |
| `volume uri` prints the current token | `qemu-img info` with the documented command would disconnect the running guest over TLS. Hence `--with-token` |
| `volume attach` always requires the token | Scripts use that command to lift a fence before a plain name. Hence a token is required from its first use, or with `--token-only` |
| Over TLS, the first connection wins | The guest waits until the gateway notices a dead connection, which a proxy can prevent for good |
| Over TLS, the newest wins and the old one is closed | Two guests with one token would reconnect and write in turn |
| Over TLS, the newest wins and the old one gets EIO | **Chosen.** QEMU does not reconnect after EIO. Connections are ordered by their acceptance, so a late handshake cannot end its successor |
| Refuse readers without IDs over TLS, and delete their file | It breaks fixed URIs that are almost always harmless. The file stays, without addresses and counts, and `volume uri --tls` prints IDs |

A handoff from a plain name completes when the source detaches. With a token that was wrong: a TLS source detaches whenever it loses its connection. So it completes only
at the destination's first write, or with `--complete`.

No rule frees a plain name after the gateway's container has restarted, unless the new PID namespace reuses the inode. The old writer might run in the old namespace. A token
needs no such proof.

## The upgrade

A recorded local process is converted, so its guest reconnects. Any other attachment of the previous release fences its gateway. Release 0.1.0 gets no such fence: it let every
process write, and its orderly stop detached the volumes of running guests, so nothing shows which volumes have one. Its guests must be stopped first.

## Smaller causes

- `TCP_USER_TIMEOUT` also covers a zero window, so it closed a live client that paused for 30 s. The time since the last acknowledgment alone would too, because the kernel's
  window probes back off to 120 s. The gateway now also needs a retransmission, or two unanswered probes.
- The `procfs` crate reads a command line as UTF-8, which refused a daemonized QEMU with a Latin-1 argument.
- A reload identified each connection's process again, and failed for `nbd-client`, which had exited. The reload state now carries the identity.
- In recorded histories, libnbd refused some writes with EINVAL, mostly as a connection's first request. The tester's script opened a second process beside the running writer after
  each resize, and that connection was read-only by design. Against the previous release, a 30 s run without faults had 9 such errors, and one without resizes had none.
