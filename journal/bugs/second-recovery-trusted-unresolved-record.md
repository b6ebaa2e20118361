# A second recovery restored a token from the first one's old directory

**Found by** a model tester.

**Cause.** The state keeps the directory's record of a volume that a recovery has left unresolved. If that state was the current directory of a second recovery, the record counted as current too, whatever its age.

**Fix.** A record is current only if its config is of the directory's own generation.

**Cost.** None.

**Test.** `restore_no_token_from_record_that_an_earlier_recovery_has_left_unresolved`.
