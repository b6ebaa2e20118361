# An unforced `volume attach --token-only` fenced its own gateway

**Found by** a model tester. After the next `volume detach`, that gateway refused plain names.

**Cause.** `publish_with_fences` fenced a gateway whose attachment a required token had ended, also if the previous writer was a token, which needs no fence.

**Fix.** From cluster version 7, it fences only if the previous writer had no required token.

**Cost.** None. **Test.** `add_no_fence_when_token_replaces_token`.
