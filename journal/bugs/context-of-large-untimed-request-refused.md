# Context failed among over 100,000 lines of one time

- **Found by:** an independent model tester of the clients.
- **Symptom:** A line of a request of 120,000 lines without timestamps got `result_too_large`.
- **Cause:** One query returned every event with the anchor's time.
- **Fix:** From 50,000 such events, the gateway pages through them and keeps only the neighbors.
- **Cost and limits:** One more query for each 50,000 ties up to the anchor.
- **Test:** `TestContextAmongMoreTiesThanOneResultHolds`.
