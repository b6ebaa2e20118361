# A controller recovery lost the tenants of its kept directory

**Found by** a model tester. Every tenant's credentials were refused until `tenant set`.

**Cause.** The tenants were not among the imported settings.

**Fix.** They are imported if the witnesses prove the directory current. An older one would readmit a tenant that was removed since.

**Cost.** None.

**Test.** `restore_tenants_only_from_current_directory`.
