# Requests that flatten to huge batches delayed other tenants' events

- **Found by** two independent model testers, of limits and by code review.
- **Symptom:** 140 KB/s of OTLP requests with 9,900 resource attributes took the freshness of other tenants past 30 s.
- **Cause:** placement counted the bytes of a body and its names, and not its values. So the requests stayed on shared partitions.
- **Fix:** placement counts half of a batch's expanded size, if that exceeds the body. Gateways exchange the rate of that cost, so it also
  divides the shared rate among them and reserves overflow partitions. The byte quota still counts bodies.
- **Same mistake:** a string is stored once in each row group that uses it, so 16 MiB shared by 8 million records would make a file of 1 GiB. Those copies
  count in the expanded size, and a request with over 256 MiB of them gets 413.
- **Cost:** small events under many shared attributes reach overflow partitions at a lower rate of bytes.
- **Tests:** `TestFlattenedValuesCountTowardTheSharedRate`, `TestCostCountsSharedValues`, `TestStringCountsOncePerRowGroup`.
