# lag_seconds omitted the time after the coordinator

- **Found by:** an independent model tester of the clients.
- **Symptom:** A paused gateway replied with `elapsed_ms` 5,821 and `lag_seconds` 0.239.
- **Cause:** The gateway copied the coordinator's lag.
- **Fix:** The coordinator reports its duration, and the gateway adds the remainder of its own elapsed time.
- **Cost and limits:** The bound also includes the time before the coordinator received the query.
- **Replaced:** The bound now [refers to the start of the request](../ingest-lag.md#the-reference-point), so no node adds its own time.
- **Test:** `TestLagOmitsTheDurationOfTheQuery`.
