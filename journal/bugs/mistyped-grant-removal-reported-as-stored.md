# A mistyped grant removal was reported as stored

**Found by** a model tester, with one server down. `grant remove` with an unknown gateway timed out with "the removal, which is stored".

**Cause.** A request without a matching grant waits in case it is a repetition, and used the message of a first attempt.

**Fix.** Its message ends with "if an earlier request has stored one". The controllers keep no record of removed grants.

**Cost.** None. The command still takes 10 s while a server is down.

**Test.** `report_no_stored_removal_for_mistyped_gateway`.
