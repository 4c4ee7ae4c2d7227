# One tenant's listings of dashboards exhausted the metastore members

- **Found by** an independent model tester of the limits.
- **Symptom:** 90 listings a second of 200 dashboards of 64 KB took the members to 3 GiB, and other tenants' queries failed.
- **Cause:** only requests were counted, and nothing bounded the reads in flight. A read that took 1 s was abandoned and repeated on all members. The stale read of one dashboard also read all of them.
- **Fix:** a gateway runs one listing per tenant at a time, at 4 MiB/s with a burst of 32 MiB, and answers 429 beyond that. A small read detects the quorum, so the list is read once. A client that disconnects is charged too. The stale read of one dashboard reads one key.
- **Cost:** one more small read per listing.
- **Tests:** `TestDashboardListingWaitsForTheTenantsEarlierOne`, `TestListingsAreSerializedAndPacedByBytes`.
