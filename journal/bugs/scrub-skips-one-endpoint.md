# Nothing scrubbed a single endpoint

- **Found by:** a review of the docs and the journal.
- **Symptom:** with one endpoint, a flipped bit left the status healthy. By calculation, a pass over more than 50 TB missed its interval.
- **Cause:** the scrub ran only where it could repair, read one object at a time, and paused a whole period after each round.
- **Fix:** it always runs, and reports corrupt and truncated copies. Rounds start at a fixed rate, with up to 32 concurrent reads by the stored size. A late round is the warning `scrub_behind`.
- **Cost:** a single bucket is read once a week. The controller's network bounds the rate, which was not measured.
- **Test:** `TestScrubReportsCorruptionWithOneEndpoint`, `TestScrubConcurrencyGrowsWithStoredBytes`, `TestSlowScrubRoundIsReported`.
