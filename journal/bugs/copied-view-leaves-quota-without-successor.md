# A copied view left a quota without a successor

- **Found by** an independent tester of the gateway.
- **Symptom:** three of four gateways lost their route to the metastore, and the fourth stopped. Each tenant was admitted 317 events/s at a quota of 100.
- **Cause:** the three copied a view in which only the fourth had a lease. They kept that list after its stop, because the newer one had no available gateway, and each used its own fallback bucket.
- **Fix:** the gateways are always copied. If none is available, the quota peers are all that are not stopping, stopped or draining. Such a list can include crashed gateways, so every peer in it is a successor.
- **Cost:** while no gateway has a lease, gateways that copy views do not exchange usage or reports of event IDs, and one that reaches no other admits the whole quota.
- **Tests:** `TestPeerCopyIncludesTheStopOfTheLastLiveGateway`, `TestGatewaysWithoutLeasesShareOneQuota`.
