# `wait_for_ingest` missed the events of a gateway that was marked as stopped

- **Found by** an independent model tester who read how a catalog reconstructs the backlog of a partition without a quorum.
- **Symptom:** a gateway was stopped with SIGTERM, and the metastore lost its quorum. The gateway started from its data directory and acknowledged 10 events. Then it and two queue nodes were killed, and the
  metastore returned. For the next 20 s, each query with `wait_for_ingest` got 200 without those events. None was lost.
- **Cause:** the catalog did not ask a gateway whose record said that it had stopped, although a gateway accepts events before it can register. Of a gateway that registered later, it required only the
  same process since it first saw the record, so a second restart hid the first process's appends too.
- **Fix:** every gateway that has a record counts, and its process must have run since the partition's last answer. Revocations count stopped gateways for the same reason.
- **Cost:** while a stopped gateway has its record, which is an hour unless it is removed, a partition that loses its quorum raises every tenant's lag. So does a gateway that is added before the partition drains.
- **What remains:** a gateway whose record has expired or was removed, and that starts from its data directory where it cannot register. Only it and the lost members know of its appends. It would have to refuse
  events until it has registered, which ends ingest on a restarted gateway without a metadata quorum.
- **Test:** `TestEveryTenantIsDelayedIfAnUnregisteredGatewayMayHaveAcknowledged`.
