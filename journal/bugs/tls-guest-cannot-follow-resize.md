# A guest over TLS could not follow the documented resize

**Found by** a model tester.

**Symptom.** `blockdev-add` of the second connection failed with "Permission denied".

**Cause.** One name and address has one writing connection, because the gateway cannot tell a guest's second connection from a second guest.

**Fix.** Only the procedure has changed. QEMU also learns the size at a reconnection, which a reload with `reload_closes_tls` causes.

**Rejected.** Letting the new connection replace the old one would let a second guest on that host take a running guest's disk.

**Cost.** The reload closes all of that gateway's connections over TLS.

**Test.** None in the project. In one run of the procedure, a Linux guest saw the new size.
