# The controllers order a replacement, and a client asks all of them

## The problem

Two facts were inferred. The serial log and the issuer's clock decided which certificate is newer, so `credentials issue --replace` with an outdated log
[lost against older credentials](bugs/replacement-ordered-by-clock.md). And a client took the first controller that answered as the leader for the source of revocations,
so a [revoked one](bugs/revoked-credentials-accepted.md) at its first address kept it from ever learning of that revocation.

## A list of admitted keys was not built

A model's design review proposed that Raft lists the admitted key hashes, and that a rotated certificate names its predecessor. Serial logs and generations would go. It was rejected by argument:

- Nothing could be deleted in this release. Serials decide until the finalization and after a rollback, and every existing certificate names no predecessor. Nodes would run both rules.
- Two rotations before a first use, and every rotation of an `nbd-client`, name a key that no controller has seen. A certificate needs its whole chain, and a bounded chain locks its holder out.
- A controller recovery merges the lists of servers that have stopped at different times. Minimum serials merge by their maximum. Sets of keys need an order that outlasts the lost controllers, and a wrong choice readmits a leaked key.
- Every issuance after a revocation would need a further command, and that command an admin whose own key is admitted.
- A certificate without a predecessor still needs the cluster, exactly as below.

## Replacements

Offline, no rule can order two replacements; the bug's entry has the proof. So one of them must involve the cluster.

| Option | Verdict |
|---|---|
| The replacement starts a generation by itself | Two copies of the log choose the same one, and a revocation misses a generation that it does not know |
| Serials above every possible clock value, within the generation | A revocation covers them without any record. But the serial loses its date, and plain credentials from another log are refused with no code that helps |
| **The controllers reserve the next generation** | **Chosen.** No credentials have a generation that the controllers do not know, so the new one exceeds all. Nodes still compare one number |
| Keep the reservation only in Raft | After the loss of all controllers, a revocation would miss the unused replacement |
| **Send it with the revocations** | **Chosen.** Servers store it, and their inventories return it |
| Fall back to the log if the cluster is unreachable | The same wrong result, with a warning. An offline authority gets a code instead |

`credentials rotate` stays offline, because it renews the credentials of controllers that cannot run without them. It always exceeds its own file.

**Cost.** `--replace` needs the cluster or a code, and uses one of a name's 2,048 generations.

## Revoked controllers

A process that has received nothing since a revocation is in the same state as in a run without it, so it must trust the credentials in both runs or in neither. That part is a limit.
But a client that *can* reach an honest controller need not stay uninformed. A revocation of a controller succeeds only once all others have it, so any one of them can tell.

| Option | Verdict |
|---|---|
| A revoked controller stops answering | It passes the former test, and stops nobody who has the key |
| Require the lists of a majority | A client with one address, or behind a partition, could do nothing, and a recovery starts without a majority |
| Adopt every list | The revoked holder could revoke the honest controllers |
| **Ask all, adopt a majority's list, and otherwise every list** | **Chosen.** A majority counts distinct certificate names. Without one, a conflict refuses both sides. The lists are not stored |

A certificate is verified only at its handshake, and the check itself opens a connection to the revoked controller. So each new revocation of a controller replaces the client's pool.

**Cost.** One parallel request per controller, at most once per second and process. Without a majority, the client waits up to 1 s for silent addresses.

Nodes are unchanged. The command waits for each that has served or used a volume, and a new one connects to all controllers, so the leader's list reaches it with the first message.

## Repeated revocations

After a timeout, the operator issues new credentials and repeats `credentials revoke`. In another run, those new credentials have leaked too. The request and the controllers' state are equal, and the second run
must revoke them. Refusing the repetition would need to know of an offline issuance. So the repetition revokes them, and `--older-than` states the other intent.
`keep_new_credentials_only_in_repeated_revocation_that_names_them` tests both.
