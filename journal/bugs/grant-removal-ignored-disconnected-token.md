# `grant remove` ended a reconnecting guest's token without `--force`

**Found by** a model tester. A design review named the same mistake in `multi-writer off`.

**Cause.** The checks for a running guest counted attachments, and a token's gateway detaches whenever its guest has no connection.

**Fix.** `iter_client_gateways` also lists the required tokens of the holder and of a handoff's destination. `grant remove`, the revocation of a gateway or a server, and `multi-writer off` use it.

**Cost.** Those commands need `volume detach`, or `--force`, after a guest with a token has stopped.

**Tests.** `count_disconnected_token_as_guest` and `refuse_grant_removal_while_token_is_required`.
