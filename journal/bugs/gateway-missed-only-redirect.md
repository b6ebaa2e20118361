# A gateway without controllers missed the only redirect

**Found by** a model tester, when a reload coincided with `volume set-primary`. The guest waited until the partition had ended.

**Cause.** A former primary sent its `Redirect` once, and answered each later request with `NotPrimary`, which has no config.

**Fix.** A replica whose config has a primary answers each authorized request of an earlier epoch with `Redirect`. Gateways of 0.3.0 accept that.

**Cost.** One config for each such request. **Test.** `follow_new_primary_without_controllers_after_lost_redirect`.
