# An emptied founder started a second cluster

**Found by** a model tester, on release 0.3.0.

**How it showed.** A cluster grew from one controller to three. The first lost its directory, and was replaced with its `[members]` unchanged. It answered clients with an empty cluster
for good, and a revocation that it confirmed had no effect.

**Cause.** A controller founded a cluster as soon as all configured members were empty, which a sole member is at once. The servers stayed with their leader, so none refused it.

**Fix.** A sole founder first waits two failure timeouts for the membership that the other controllers send to a silent member. No controller founds while an added member answers.
If it founds nevertheless, because it was cut off, it stops once a leader of the first cluster reaches it, and its directory refuses to start. That needs a leader that still
commits entries, and a second cluster without servers, so a directory from before a controller recovery stops nothing.

**Rejected.** Refusing `controller add` until the founders list the candidate: it would not protect the clusters that have already grown.

**Second fix.** While it is cut off from all other controllers, such a founder cannot differ from a new cluster's. But a client can: it stores the addresses of added controllers, and now says so
in a header. A sole founder without servers answers it `not_leader`, so it goes on to the others. The routes of a controller recovery are exempt.

**Limit.** A client that has had no response since the cluster grew still gets the founder's answers. The founder's directory, its configuration, the client's state and all messages then equal
those of a new cluster, which release 0.3.0 documents as answering. Only a separate command for founding could tell them apart. `give_new_client_no_answer_of_second_cluster` is an expected failure.

Treating every client with several configured addresses like one that knows added controllers was considered, and not built. A new cluster that starts with one controller has such clients too, and could then
get no grant before its first server. A client with only the founder's address would still be answered.

**Cost.** The first start of a cluster with one controller takes 2 s longer. A client that has known a grown cluster at the same addresses waits for its first server.

**Tests.** `let_emptied_founder_join_the_controllers_that_were_added`, `stop_second_cluster_for_good_once_the_first_one_returns`,
`give_client_that_knows_added_controllers_no_answer_of_second_cluster`.
