# `volume delete` and `volume detach` are refused just after the guest has exited

**Found by** a model tester. At a load of about 100, `qemu-io … && tervol volume delete` failed in 3 of 30 runs, and the detach in 1 of 30. After a pause of 0.5 s, none did.

**Cause.** The gateway detaches asynchronously. Only a rollback waits for that.

**Not fixed, and not attempted.** The same wait would make the refusal rarer, but no timeout excludes it. A repetition of the command succeeds.

**Test.** `delete_volume_whose_gateway_is_about_to_detach` is an expected failure.
