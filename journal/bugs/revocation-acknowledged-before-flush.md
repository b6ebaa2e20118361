# A node acknowledged a revocation that a crash would lose

**Found by** a model, which recorded it as a cost of storing the revocations.

**Cause.** The network answered the leader from memory, while another thread wrote the file. After a crash, the node accepted the credentials until it reached a leader.

**Fix.** The node holds back its acknowledgment until the store has flushed. It still fetches and enforces further revocations meanwhile.

**Cost.** A revocation takes one flush longer, and fails if a node that it waits for cannot write its file.

**Tests.** `acknowledge_revocation_only_after_flush`.
