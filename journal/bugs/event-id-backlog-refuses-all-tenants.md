# One tenant's event IDs from an outage made the queue refuse every tenant

- **Found by:** An independent model tester of full disks.
- **Symptom:** After a metastore outage, claims took 50 MiB of a 32 MiB budget, and a tenant without IDs got 503 `queue_full`.
- **Cause:** The gateways' limit counted only stored claims, and writers make those after the 200.
- **Fix:** Each gateway counts the keys that it appends until the queue trims them, and reads the other gateways' counts once a second.
  Pending keys beyond a tenth of the budget count toward the limit. The same outage now ends with 20 MiB of claims.
  Without an outage, three gateways accepted 840,000 IDs both before and after the change.
- **Cost:** While it receives keys, a gateway makes one call a second to each other gateway and to each partition with such keys.
- **Second fix:** The counts were only in memory, so restarts during the outage brought the bug back. A gateway now writes them to a file
  every 250 ms while it receives keys, and measures the queue before its first request, for up to 2 s. With four kills it accepted 800,000 of
  1,800,000 IDs, and the other tenant got 200.
- **Third fix:** A gateway that returned with an empty disk still lacked its counts. They are now [charges in the claim log](../claim-shares.md), and the file and the polling are gone.
- **Test:** `TestUnclaimedEventIDsCountAfterGatewaysLoseTheirDisks`.
