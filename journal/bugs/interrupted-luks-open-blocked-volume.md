# A kill during `cryptsetup open` blocked a volume

A model tester killed the driver between the load and the activation of the dm table.

**Cause.** The driver took the device for open, and `cryptsetup` cannot close it.

**Fix.** The driver first removes a dm device of its name that has no live table.

**Test.** `stage_and_unstage_after_interrupted_luks_open`.
