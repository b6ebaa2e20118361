# Two tests raced with a shutdown and with a handshake

**Found by** repeated runs of the suite on a loaded machine.

**A restart inside the test's process.** `wait_for_holder_after_witnessed_rollback` and `elect_late_holder_after_unwitnessed_rollback` each failed once with `DatabaseAlreadyOpen`.
A controller's shutdown waits for a running flush only for the failure timeout, and the disk had stalled for longer. A real process then exits, which releases the lock. These tests run
their controllers as threads, so `stop_controller` now waits until the lock is free.

**A reload during a handshake.** `protect_connected_client_from_other_writers_and_from_reload` reloaded the gateway once the controllers had recorded the writer, which precedes the end of
the handshake. `nbdcopy` then exited before it had read its input, and the test's write failed. The test now waits until `nbdcopy` reads.

No assertion has changed.
