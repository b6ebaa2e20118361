# A new volume took the name of an unconfirmed one

A model tester found this on 9ef9fcb.

**Symptom.** A controller recovery ran without two servers of `db`. A script that creates missing volumes then created an empty `db`. When the
servers returned, the real volume became `recovered-ID`, and its guest connected to the empty one.

**Cause.** Creations and restorations checked only the names of reconstructed volumes.

**Fix.** Creations, clones, imports and restorations are refused while an unresolved volume owns the name.

**Cost.** If an old kept directory lists a volume that was since purged, its name is free only after `recovery discard`.

**Limit.** A volume that neither the kept directory nor a reporting server knows cannot reserve its name.

**Test.** `reserve_name_of_unconfirmed_volume_until_its_discard`.

**Later.** [The lock and the new recovery rules](../controller-authority.md) replace this fix, and close its open cases.
