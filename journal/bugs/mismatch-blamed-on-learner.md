# Every digest mismatch was blamed on the learner

**Found by** model testers, with a disk that dropped or delayed one write of a table page.

**Symptom.** The primary lacked 20 to 70 blocks, and its checksums passed. Each backup that restarted failed three proofs, was deleted, and was rebuilt
from the primary. `volume verify` named the intact replicas. Read errors during three sessions deleted a former member too.

**Cause.** The primary's digest was the reference of every comparison, and the controller counted every failed proof toward a removal.

**Fix.** `rebuild/mismatch.rs` decides which replica is wrong.

- The backups answer each barrier, and the digests of what the primary has sent. After a failed proof they answer every digest, and all data is hashed.
- A digest carries the sum of its stamps, so a replica that has lost writes is recognized without a majority.
- A wrong member surrenders its vote, also after `volume verify`. A former member is removed only if two members contradict it.

**Cost.** While the primary sends a base lane, the backup reads and hashes the same data.
A promotion waits for the backup's barrier, at most 10 failure timeouts without progress. After a failed proof, sessions read all data on three servers.
If the only two members have equal stamps and different data, the volume stays degraded until an operator chooses.

**Rejected.** A plain majority of primary, backup and learner: the learner is a copy of one of them, so it would outvote the intact one.

**Failed attempt.** The first version kept an unreadable former member for the whole `replacement_delay`, which
`serve_reads_when_primary_cannot_read_its_data` caught. Another learner is now placed after three failed proofs.

A model tester then showed that a copy of a wrong primary, compared with the primary alone, outvoted the intact backup in a later verification.

**Tests.** `tervol-sim/tests/scenarios/mismatches.rs`, and the decision tables in `rebuild/mismatch.rs`.
