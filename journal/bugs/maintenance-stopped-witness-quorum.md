# Servers that were safe to stop took the witnesses' quorum with them

**Found by** a model tester, on release 0.3.0.

**How it showed.** Four of six servers entered maintenance, were reported safe to stop, and stopped. Every change then timed out.

**Cause.** The set kept six witnesses, of which three had to store a change. The check for a safe stop looked only at volumes.

**Fix.** Witnesses in maintenance leave the set until the others are a write quorum. A server is safe to stop only if the current and the previous set keep one without it.

**Cost.** A cold start during such a maintenance tolerates fewer absent servers. The last but one server of a cluster is never safe to stop.

**Test.** `keep_write_quorum_without_the_servers_that_are_safe_to_stop`.
