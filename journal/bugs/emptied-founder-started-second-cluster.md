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

**Third fix.** A client that had had no response since the cluster grew still got the founder's answers. The founder and that client cannot differ from those of a new cluster, but the servers can: those of
the first cluster refuse the founder. So a sole founder now answers no client until three servers have registered, before which no volume can exist. One server would not do, because the founder's machine may have
had servers too. If servers refuse the founder, it answers as any emptied controller does: it refuses changes and queries for volumes, and `status` gives the reason.

**Rejected.** An explicit step for founding: an option would stay in the configuration that the replacement reuses, and a one-time step would stop every existing script for one controller, also those that start the servers first.

**Limit.** An empty controller that lists only itself, with three empty servers and no message from any other node, is a new cluster: that is how one is created.

**Cost.** The first start of a cluster with one controller takes 2 s longer, and it takes no command before its third server, not even `controller add`. `cluster up --controllers 1` refuses fewer servers.

**Tests.** `let_emptied_founder_join_the_controllers_that_were_added`, `stop_second_cluster_for_good_once_the_first_one_returns`,
`give_client_that_knows_added_controllers_no_answer_of_second_cluster`, `give_new_client_no_answer_of_second_cluster`, `give_no_answer_of_second_cluster_that_emptied_servers_have_joined`.
