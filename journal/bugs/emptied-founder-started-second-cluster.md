# An emptied founder started a second cluster

**Found by** a model tester, on release 0.3.0.

**How it showed.** A cluster grew from one controller to three. The first lost its directory, and was replaced with its `[members]` unchanged. It answered clients with an empty cluster
for good, and a revocation that it confirmed had no effect.

**Cause.** A controller founded a cluster as soon as all configured members were empty, which a sole member is at once. The servers stayed with their leader, so none refused it.

**Fix.** A sole founder first waits two failure timeouts for the membership that the other controllers send to a silent member. No controller founds while an added member answers.
If it founds nevertheless, because it was cut off, it stops once a leader of the first cluster reaches it, and its directory refuses to start. That needs a leader that still
commits entries, and a second cluster without servers, so a directory from before a controller recovery stops nothing.

**Rejected.** Refusing `controller add` until the founders list the candidate: it would not protect the clusters that have already grown.

**Limit.** While it is cut off from all other controllers, such a founder cannot differ from a new cluster's. A client that reaches it then still gets its answers.

**Cost.** The first start of a cluster with one controller takes 2 s longer.

**Tests.** `let_emptied_founder_join_the_controllers_that_were_added`, `stop_second_cluster_for_good_once_the_first_one_returns`.
