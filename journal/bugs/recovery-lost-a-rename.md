# A controller recovery lost a rename that most replicas had missed

**Found by** a model that read the code. A core test confirmed it: a volume that was deleted or restored while two of its servers were down got its
previous name back.

**Cause.** A replica stored the name without a revision, so the recovery took that of the majority, or that of any running server.

**Fix.** The header has the revision of its name, and the highest one decides. The majority still decides if all headers are of an older format.

**Cost.** None beyond [that field](restored-controllers-accepted.md). **Test.** `keep_rename_that_most_replicas_have_missed`.
