# The Go SDK dropped records in a throttle of 3 s

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** With the documented variables, up to 992 of 18,000 records of a signal were missing.
- **Cause:** The SDK waits about 5 s before a retry, and its queues hold 2,048 records.
- **Fix:** The documented variables set both queues to 65,536. The same run with them stores every record. The tester's script has the earlier variables, so it still fails.
- **No fix possible:** An SDK does not block its application, so it drops records in a long enough throttle.
- **Test:** `TestDocumentedSDKQueuesOutlastAThrottle`, which reads the variables from docs/agents.md.
