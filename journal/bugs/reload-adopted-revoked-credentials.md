# A reload adopted a credentials file that the gateway had rejected

**Found by** a model tester, on real processes. The file from before a rotation returned, and after the next reload the guests hung.

**Cause.** The process that checks a reload knew no revocations.

**Fix.** It merges the stored list and that of the running process, and checks its own certificate.

**Cost.** None.

**Tests.** `refuse_reload_with_revoked_credentials_file`.
