# One absent server at the upgrade from ca7fcc2 makes its volumes wait

**Found by** a model tester, on release 0.3.0.

**How it showed.** All nodes got SIGTERM for the upgrade, and one server did not start. Its volumes were unavailable until `recovery resume`, although the manual promised otherwise.

**Cause.** ca7fcc2 and 5c46859 store no stop record, and the upgrade stops the gateways, which are the other proof.

**No fix exists.** A disk of those releases after a clean stop equals one that has lost the end of its log. An election without the absent server could therefore lose a saved write.
The upgrade's steps now name the wait and the command.

**Test.** `elect_without_absent_server_after_migration` is an expected failure.
