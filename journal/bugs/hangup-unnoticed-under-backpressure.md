# A closed connection with a full queue counted as open

**Found by** a model tester.

**Symptom.** The successor of a killed writer with over 32 MiB in flight got a read-only disk. A read also overtook the 1,024 unanswered writes of a closed connection, so the block changed after it.

**Cause.** The gateway does not read such a connection, and checked for its hangup only every 100 ms.

**Fix.** The connection waits for the socket's hangup event. It clears the readiness of the unread input for that, and remembers it.

**Cost.** None was measured. A client that ends its output first and closes the socket later is still noticed by the timer.

**Test.** `close_export_at_hangup_without_a_timer`.
