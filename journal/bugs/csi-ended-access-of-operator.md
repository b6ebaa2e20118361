# The CSI driver and `volume map` ended an operator's access

A model tester wrote to a claim's volume under its plain name. A pod's publish was refused, but its unpublish fenced the writer. A publish or an unforced `volume map` also ended the token of a `volume attach` that had had no connection yet.

**Cause.** The unpublish was always forced, also without a token. All three took a token that was not yet required for no token at all.

**Fix.** Without a token, the unpublish is not forced, and succeeds if a client is connected. The driver's tokens are required from the start, so any other one is foreign. Making the controllers ignore a conditional detach without a token was rejected, because 0.3.0 documents its effect.

**Cost.** After a `volume attach`, a pod or `volume map` needs `volume detach` first.

**Tests.** `end_neither_plain_writer_nor_unused_token_of_operator`, `map_volume_with_token_only_if_this_machine_had_it`.
