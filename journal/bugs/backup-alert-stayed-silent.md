# `TervolBackupOld` stayed silent

**Found by** a model tester.

**Symptom.** The alert did not fire for a timer that had never succeeded, or while another cluster backed up a volume of the same name.

**Cause.** The metrics file listed the catalog's volumes by name, and was not written after an error.

**Fix.** The unit passes its volumes to `list`, which matches them by cluster and volume ID. After any error, a volume keeps its previous sample or gets 0.
Samples and the alert have the label `cluster`.

**Rejected.** Writing 0 after every error would fire an hour after one failed listing.

**Tests.** `keep_the_backups_and_metrics_of_two_clusters_apart`.
