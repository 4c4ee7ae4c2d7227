# A resend with corrected time parameters was dropped as a retry

- **Found by** reading the code.
- **Symptom:** a body was sent without `time_zone`, and then with `Asia/Tokyo`. Both got 200, and only one event was stored.
- **Cause:** the request ID ignored `time_field`, `time_zone` and `date_order`, which change the events.
- **Fix:** settings other than the defaults enter the ID in a canonical form, with or without an `Idempotency-Key`. Other IDs are unchanged.
- **Cost:** the earlier events stay beside the corrected ones.
- **Same mistake:** [the `Content-Type`](corrected-content-type-dropped.md).
- **Test:** `TestResendWithOtherTimeParametersIsANewRequest`.
