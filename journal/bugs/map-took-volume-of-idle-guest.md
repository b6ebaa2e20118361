# `volume map` took the volume of an idle guest

A model tester restarted a gateway. Its idle guest did not reconnect, so the volume had no attachment, and `map` replaced the token.

**Cause.** The command checked only the attachment.

**Fix.** It refuses a required token, unless a file shows that this machine has mapped it, as before a reboot.

**Test.** `map_volume_with_token_only_if_this_machine_had_it`.
