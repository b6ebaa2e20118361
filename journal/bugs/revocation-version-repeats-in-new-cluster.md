# The command line did not store the revocations of a new cluster

**Found by** a model tester, which emptied all data directories and kept the authority.

**Cause.** The command line fetched the list only if its version differed from the stored one, and a new cluster counts from 1 again.

**Fix.** The response header is a hash of the list.

**Cost.** A controller hashes the list for each API response.

**Not changed.** The tester also found that gateways and clients keep refusing credentials that the previous cluster revoked. That is intended, because such
credentials could otherwise pose as a new cluster. The security guide now says so.

**Test.** `store_revocations_despite_equal_version_from_previous_cluster`.
