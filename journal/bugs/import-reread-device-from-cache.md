# The second read of an imported device came from the page cache

**Found by** a model tester, who changed the file behind a loop device during its import. The import succeeded with a mix of both versions.

**Cause.** The first read had filled the device's page cache, which misses changes of the storage behind it.

**Fix.** The import drops a block device's cached pages before each read.

**Cost.** The second read comes from the device.

**Test.** `fail_import_of_device_whose_storage_changes`.
