# An interrupted restore admitted clients to some volumes

**Found by** a model tester.

**Symptom.** A restore was killed while it completed its volumes. The first ones accepted writes, and the repeated command reported all as restored.

**Cause.** Each volume was completed by its own request.

**Fix.** From cluster version 7, `POST /v1/imports/completion` completes all volumes in one command, or none.

**Rejected.** Several old commands in one Raft entry: a forced detach just before it would fail only one of them.

**Tests.** `complete_all_imports_or_none`.
