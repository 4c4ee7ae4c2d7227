# One hanging read made `verify` drop a healthy store

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `--delete-corrupt-copies` did not replace the copy, and intact objects of that store were reported.
- **Cause:** two timeouts on one object opened the command's circuit breaker for the whole endpoint.
- **Fix:** after a transfer stalls, a listing runs beside its retry. An answer keeps the breaker closed. Hanging `HeadObject` requests still open it.
- **Test:** `TestHangingReadsOfOneObjectLeaveTheCircuitBreakerClosed`.
