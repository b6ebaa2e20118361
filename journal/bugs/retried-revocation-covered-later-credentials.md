# A retried revocation covered the replacement credentials

**Found by** a model tester.

**Symptom.** A request with `includes_used` was repeated after the name's new credentials were in use, and revoked those too.

**Cause.** Each attempt computed the bound from the serials that the controllers had seen by then.

**Fix.** `includes_used` is refused without `is_dry_run`. The dry run's result is a fixed bound, so its request can be repeated. The command line already used
both steps.

**Cost.** An API client that revoked in one request needs two.

**Tests.** `refuse_a_revocation_whose_retry_would_cover_later_credentials`.
