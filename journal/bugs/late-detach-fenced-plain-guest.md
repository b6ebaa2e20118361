# A late conditional detach fenced a later guest with a plain name

**Found by** a model tester, with a repeated forced `DELETE` of `/attachment` whose `token_id` had ended.

**Cause.** The command compared `token_id` only if the volume had a token.

**Fix.** The leader proposes nothing for such a request. It has confirmed its leadership, and a token never returns, so that needs no cluster version.

**Cost.** None. **Test.** `keep_plain_guest_at_late_detach_with_ended_token`.
