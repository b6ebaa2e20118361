# A fenced destination hung while it could not reach the controllers

**Found by** a model tester, after `volume handoff --cancel`.

**Cause.** A standby ignored the primary's `Fenced`, which it had once got after its own takeover too. The primary answers that case with `Redirect`.

**Fix.** `Fenced` ends a standby like a holder. **Cost.** None. **Test.** `fail_requests_of_fenced_standby_without_controllers`.
