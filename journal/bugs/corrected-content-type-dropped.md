# A resend with a corrected `Content-Type` was dropped as a retry

- **Found by** reading the code, beside [the time parameters](resend-with-time-parameters-dropped.md).
- **Symptom:** A body was sent as ISO-8859-1, and then as ISO-8859-15. Both got 200, and only the first event was stored.
- **Cause:** The request ID ignored the charset and the media type, which change the events.
- **Fix:** From cluster version 3, the ID covers a conversion that changes the bytes, CSV, and plain text that could be JSON. All other IDs are unchanged.
  Until the raise, gateways compute the IDs of earlier releases, so retries during an upgrade or a rollback are stored once.
  In a node-by-node upgrade from `87bce16`, four requests that were repeated after each restart stayed four rows. That step [now stops all nodes](rolling-upgrade-loses-bulk-events.md).
- **Cost:** An upgraded cluster has the bug until `zorvane cluster raise-version 3`. Such a request is stored twice if the raise falls between its attempts.
  No ID that depends only on the request avoids that: earlier gateways gave all readings one ID, and only one reading can keep it.
  Claiming both IDs would also need each claim to name its reading, a new format for every request.
- **Test:** `TestResendWithAnotherContentTypeIsANewRequestIfItsEventsDiffer`, `TestRequestIDsOfEarlierReleasesLastUntilTheVersionIsRaised`.
