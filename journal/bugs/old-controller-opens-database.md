# A controller of the old release opens its database before it is refused (open)

**How it shows.** A controller has missed a finalization, and starts with its old release while no peer answers within 1 s.

**No fix exists for 0.3.0.** The program that decides this is the released one. Its directory holds no sign of the finalization, and it has received no message, so no change to a later release reaches it.
The database is still in that release's format, and the controller later refuses the finalization and all entries after it.

**Rejected.** The leader could refuse `--ignore-offline` for controllers. A cluster with a dead controller could then not finalize, and a removed controller would still open its database.

**Test.** `keep_directory_of_old_controller_that_no_peer_answers` is an expected failure.
