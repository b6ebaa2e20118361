# One cluster's timer pruned another cluster's backups

**Found by** a model tester.

**Symptom.** Two clusters shared a repository, and each had a volume `db`. The timer that kept one backup left one of the other cluster's five.

**Cause.** `prune --volumes` selected by name. Retention also took a later volume of the same name for its predecessor, and counted a backup that the same
command removed by name.

**Fix.** `prune --cluster` limits the policy, and the packaged unit passes `local`. Names that occur in several clusters are refused without it. A series
consists of cluster IDs, volume IDs and names, and omits the backups that are named for removal.

**Cost.** The last backups of a deleted volume stay until they are removed by name.

**Tests.** `prune_volume_names_only_in_one_cluster`, `count_neither_a_later_volume_of_the_same_name_nor_a_removed_backup`,
`keep_the_backups_and_metrics_of_two_clusters_apart`.
