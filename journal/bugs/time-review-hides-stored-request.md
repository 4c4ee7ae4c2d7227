# A late retry across the raise was stored twice if its time was corrected

- **Found by:** An independent test of retries, on the first version of [the review of times](../event-time-review.md).
- **Symptom:** An identical request, resent after the raise and the window, stored its events again, a deleted one included.
- **Cause:** A file keeps a request's ID under the time of its first event, which the review had moved.
- **Fix:** The record has the old reading of that time if it differs, and the writer searches both.
- **Cost:** One more lookup for an old request with a corrected first time.
- **Test:** `TestRequestIsSearchedUnderItsEarlierAnchor`, `TestTimesAreReviewedFromVersion4AndARetryKeepsItsRequestID`, `FuzzReviewKeepsEventsAndTheIdentityOfARequest`.
