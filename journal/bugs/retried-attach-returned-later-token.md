# A retried attach with `keeps_token` returned another guest's token

**Found by** a model tester, with a forced attach between the attempts.

**Cause.** The response was filtered by the update that had issued the token, and this request may issue none, so it was not filtered at all.

**Fix.** The response has the token only if it is that gateway's, and no later update in the volume's history has issued it.

**Cost.** None. **Test.** `return_no_later_token_to_repeated_conditional_attach`.
