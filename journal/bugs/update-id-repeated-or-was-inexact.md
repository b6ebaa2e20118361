# `update_id` repeated after a controller recovery, and exceeded 2^53

**Found by** a model tester, in a change that was never released.

**How it showed.** A conditional attach with the `update_id` of a new volume ended a running guest's token after a controller recovery. A client that parses numbers as doubles sent back another
`update_id`, so its attach had no effect.

**Cause.** The ID was the volume's last 64-bit update token, which a recovery reset to 0.

**Fix.** A recovered volume starts with the recovery's revision. The ID is the token modulo 2^53.

**Cost.** None.

**Tests.** `repeat_no_update_id_after_the_recovery`, `keep_update_id_in_the_exact_range_of_json`.
