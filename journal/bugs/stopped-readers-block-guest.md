# Stopped read-only clients blocked a guest

**Found by** a model tester.

**Symptom.** Two copies of `VOLUME+read-only` were stopped, and the guest's writes got no answer.

**Cause.** All connections of a volume shared one memory budget, and an unsent reply keeps its reservation.

**Fix.** Read-only connections have their own budget. A first version gave them that of the snapshots' readers, and a model tester showed that they then blocked exports.

**Cost.** Stopped readers still delay other readers of that volume. All volumes also share the gateway's limit, which stopped clients of many volumes can fill.

**Test.** `write_while_read_only_clients_receive_no_replies`.
