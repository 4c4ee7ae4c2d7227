# A gateway without the metastore kept deleted partitions

- **Found by** an independent model tester of the core.
- **Symptom:** one gateway lost its route to the metastore, and one of four queue nodes died. After the healing, that gateway answered 503 `partition is deleted` to 6 of 40 tenants.
- **Cause:** nodes copied only tenants and keys from each other's views.
- **Fix:** they copy the whole view. A node keeps its own list of workers and catalogs, because nodes that are cut off together lose their leases but can still serve each other. Now 0 of 40 tenants fail.
- **Cost:** while a gateway or query worker is cut off, a change of a node or partition makes it fetch a view, at most once a second.
- **Test:** `TestPeerCopyReplacesPartitionsAndQueueNodes`. `TestPartitionsDrainedBehindAGatewayWithAnOldView` required the refusal, and now requires that the request is stored.
