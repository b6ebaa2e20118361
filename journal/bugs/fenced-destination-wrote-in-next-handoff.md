# The destination of a failed migration overwrote the guest at the next handoff

**Found by** a model tester.

**How it showed.** A forced attach ended a handoff whose destination had a process, and a new guest wrote. The next handoff to that gateway let the old process reconnect and resend its write.

**Cause.** Only a cancellation cleared the destination's record. Its `first_revision` stayed, and matched the old process's lost connection.

**Fix.** From cluster version 7, each new handoff starts with an empty record. That also covers stored states.

**Cost.** None.

**Test.** `give_next_handoff_no_stamp_of_a_fenced_destination`.
