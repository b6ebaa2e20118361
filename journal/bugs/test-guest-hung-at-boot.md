# The test guest sometimes hung at boot

CI failed once with "the guest did not boot". A model tester reproduced it in 1 of 211 boots, and read the registers.

**Cause.** The kernel patches static keys through a temporary `int3`. With one thread per vCPU, QEMU 7.2 kept running that instruction after the guest's memory no longer had it. The stale translation is inferred from the registers and the bytes.

**Fix.** The emulator runs all vCPUs on one thread. The tester then saw no hang in 1,483 boots. No timeout has changed, and nothing is retried.

**Cost.** Tests that run a whole cluster in the guest take longer.

**Test.** Every test with a guest. No test can force the race.
