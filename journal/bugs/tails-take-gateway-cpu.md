# One tenant's tails delayed other tenants' ingest

- **Found by:** an independent test of the system at its limits.
- **Symptom:** With 400 to 1,000 tails open, a gateway used 3.5 of its 4 cores, and other tenants' ingest p99 was 0.55 to 0.7 s.
- **Cause:** Equal tails share one result on the query worker, so no limit on queries applied. Each poll then decoded, annotated and encoded that result in its own goroutine, ahead of ingest in Go's scheduler.
- **Fix:** Tails, traces, contexts and annotated results do that work in the slots that merges of patterns already used. Busy tenants share a quarter of the processors by weight, and quiet ones have reserved slots.
- **Cost:** A tenant with hundreds of busy tails gets its polls answered less often. The pages of exports are still outside these slots.
- **Test:** `TestRepliesWithEventsWaitForASlot`.
