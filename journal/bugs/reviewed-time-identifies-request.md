# Repeats of an event that mentions a time with a fraction were dropped as retries

- **Found by:** An independent test of inputs, on the first version of [the review of times](../event-time-review.md). No release had the bug.
- **Symptom:** Of five keyless requests with `WARN stale heartbeat 2026-12-01 10:00:00.250 from node-3`, one was stored.
- **Cause:** A time that only the review found counted as a reading of the sender's clock, so its fraction gave the request a content ID.
- **Fix:** Only the unreviewed time identifies a request, as at cluster version 3.
- **Cost:** A keyless retry whose only fraction is in a reviewed time is stored twice, as in the previous release.
- **Test:** `TestTimeThatOnlyTheReviewFindsDoesNotIdentifyARequest`, `FuzzReviewKeepsEventsAndTheIdentityOfARequest`.
