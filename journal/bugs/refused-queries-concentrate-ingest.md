# Refused queries moved ingest to a few gateways

- **Found by:** an independent run at a quarter of the full size, with goroutine dumps around the loss of quorum.
- **Symptom:** Without the metastore's quorum, each gateway's accepted rate swung between 190,000 and 1,200,000 events/s. The busiest refused requests, and the ingest p99 was 5 s.
- **Cause:** The client avoided a gateway for a second after any 503. Every gateway then refuses strict queries, so ingest went to whichever had not just done so.
- **Fix:** A 503 moves only calls of the same route: ingest, or everything else. A list of error codes would not do, since a gateway that is cut off alone sends the same ones.
- **Cost:** None. It was checked on one machine, and not yet at that size.
- **Test:** `TestRefusedQueriesMoveNoIngest`.
