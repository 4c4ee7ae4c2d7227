# A resend with a corrected `Content-Type` was dropped as a retry

- **Found by** reading the code, beside [the time parameters](resend-with-time-parameters-dropped.md).
- **Symptom:** A body was sent as ISO-8859-1, and then as ISO-8859-15. Both got 200, and only the first event was stored.
- **Cause:** The request ID ignored the charset and the media type, which change the events.
- **Fix:** The ID of a keyless request covers a conversion that changes the bytes, CSV, and plain text that starts like JSON. All other IDs are unchanged.
  A request with an `Idempotency-Key` keeps its ID, because the client has said that it is the same request.
- **Rejected:** Changing all these IDs at a cluster version. That [stored retries twice](retry-across-version-raise-duplicates.md).
  Claiming both IDs would need each claim to name its reading, a new format for every request.
- **Cost:** A keyless request whose charset converts its bytes is stored twice if the upgrade from `cda77a7` falls between its attempts.
  No ID that depends only on the request avoids that: `cda77a7` gave all readings one ID, and only one reading can keep it.
  That release refused CSV, and gave keyless text a random ID.
- **Test:** `TestKeylessResendWithAnotherContentTypeIsANewRequestIfItsEventsDiffer`.
