# An abandoned unpublish ended the next pod's token

A model tester cut one replica of the controller service off during a call.

**Cause.** The operation outlived its caller, and read the volume after the next publication. Its conditional detach then named the new token.

**Fix.** The read ends with the call. Only the detach outlives it.

**Test.** `end_unpublish_whose_caller_has_gone`.
