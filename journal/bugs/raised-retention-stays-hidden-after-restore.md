# After a restore without the log, a raised retention returned no events

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** events that a lowered retention had hidden stayed hidden after the raise, until `resume-gc`.
- **Cause:** since 9b28f61, suspended expiry gave every segment `stateUnknown`, and only `stateLive` is restored.
- **Fix:** the suspension applies only to segments older than the retention.
- **Cost:** none.
- **Test:** `TestSuspendedExpiryRestoresHeldSegmentsWithinRetention`.
