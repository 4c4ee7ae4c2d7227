# A rolling upgrade from `87bce16` lost bulk events and stored retries twice

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** with a gateway upgraded first, 0 of 20 acknowledged events of the bulk path remained. Regrouped retries gave 40 rows instead of 20.
- **Cause:** pointer version 2 and record version 3 were written at cluster version 1. Old writers quarantined them. The old controller took the pointer for
  a record and deleted its payload, and replayed the record without claims of its event keys.
- **Fix:** these formats are cluster version 2, the lowest that this release serves. A node raises 1 to 2 before it registers,
  in a transaction that requires that no node has a session. After that, `87bce16` refuses to run. A node whose saved view has version 1 opens no data until then,
  and a gateway without a saved view answers ingest with 503. A quarantined pointer that cannot be decoded stops the collection of payloads.
  The replay already claimed a record without a header on a writer, which fails for an unknown version.
- **Rejected:** writing the new formats only after a raise. Clusters upgraded from `cda77a7` would have had the bugs that those formats fix until then.
- **Cost:** a node-by-node upgrade from version 1 is an outage until the last node restarts. After a kill of all nodes, the first start waits for their
  sessions to expire: clusters of `cda77a7` and `87bce16` were healthy after 8 s. `cda77a7` does not read the version, so nothing stops it from starting later.
- **Tests:** `TestFirstClusterVersionEndsOnlyOnceNoneOfItsNodesRuns`, `TestGatewayAcceptsNoEventsAtAnUnsupportedClusterVersion`, `TestPointerOfAnUnknownVersionKeepsItsPayload`.
