# Revoking only the older credentials of a gateway fenced it

**Found by** a model tester. It installed new credentials on a gateway and at once ran `credentials revoke --older-than NEW_FILE --force`.
The guest got I/O errors.

**Cause.** The release of a revoked gateway's volumes, itself a fix, considered only credentials that a leader had seen. The gateway had not yet reread its file.

**Fix.** With `--older-than`, the request has `has_replacement`, and releases nothing. The removal of a grant releases only volumes without a grant,
so it cannot fence such a gateway either.

**Cost.** If the new credentials are never installed, the volumes stay attached until `volume detach --force`.

**Test.** `keep_attachment_when_replacement_credentials_exist`.
