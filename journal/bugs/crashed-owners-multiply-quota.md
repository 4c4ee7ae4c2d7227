# Without a metastore quorum, two crashed gateways multiplied a quota

- **Found by** an independent model tester of the promises.
- **Symptom:** three of five gateways admitted 6,540 events in 20 s at a quota of 100 a second.
- **Cause:** only two owners were tried, and without quorum no lease expires, so both could be crashed gateways. Each other gateway then used its own bucket.
- **Fix:** every peer is a successor. A gateway past the second rank that knows of traffic elsewhere takes over only once another one asks it.
  Until then it may be the one that is cut off, and admits only what the others did not use.
- **Cost:** each frozen peer ahead in the order delays the first requests by 100 ms.
- **Test:** `TestGatewaysWithUnexpiredLeasesShareOneQuota`.
