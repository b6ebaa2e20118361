# Without a quorum, the error listed only the controllers' addresses

**Found by** a model tester. It was a known issue.

**Cause.** A client's configuration has no names.

**Fix.** Every response, also that of a follower, lists the names and addresses, and the client puts them into its error.

**Limit.** A command that no controller answers still knows only the addresses.

**Test.** `name_stopped_controllers_without_quorum`.
