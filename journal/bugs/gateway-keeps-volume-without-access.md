# A gateway kept a volume after losing its credentials or its grant

**Found by** model testers. A revoked gateway stayed attached until `volume detach --force`, and a reservation or a handoff outlived the grant of its
gateway. In both cases every other gateway was refused.

**Cause.** A revocation did not touch the volumes, and the removal of a grant ended only attachments.

**Fix.** Each request, and its retry, then releases those volumes. That is a new kind of update, so stored log entries keep their meaning.
A revocation detaches and fences the gateway
if it covers all credentials that the gateway has used, which a rotation never does. A reservation without an attachment stays, because the name keeps its grant.

**Cost.** New credentials no longer resume the guests of a revoked gateway: each volume needs `volume attach`. The command waits for the primaries.

**Tests.** `detach_volume_of_revoked_gateway`, `detach_gateway_only_with_its_last_credentials` and `end_reservation_and_handoff_with_last_grant`.
