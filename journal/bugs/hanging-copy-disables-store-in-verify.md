# One hanging read made `verify` drop a healthy store

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `--delete-corrupt-copies` did not replace the copy, and intact objects of that store were reported.
- **Cause:** two timeouts on one object opened the command's circuit breaker for the whole endpoint.
- **Fix:** after a transfer stalls, a listing runs beside its retry. An answer keeps the breaker closed. Hanging `HeadObject` requests still open it.
- **Test:** `TestHangingReadsOfOneObjectLeaveTheCircuitBreakerClosed`.
- **Regression,** found by an independent model tester of storage: if all reads hung and listings worked, `verify` waited 20 s for every 16 objects. The breaker now
  also opens once reads of 8 objects have stalled with no successful read between them, so that many bad copies in a row drop the store
  (`TestHangingReadsOfManyObjectsOpenTheCircuitBreaker`).
- **Second gap:** An independent model tester of the core found that 8 scattered hanging copies count as consecutive, since the concurrent reads of intact ones end before the first stall.
  An object no longer counts if another read succeeded while its own hung (`TestHangingReadsBesideSuccessfulOnesLeaveTheCircuitBreakerClosed`). The tester's script then
  had 9 of 9 copies replaced, against 0. Only 256 objects are exempt, because a failed disk can answer some reads from its cache.
- **Cost:** `verify` gives up later on such a disk: by 20 s for every 16 exempt objects, about 5 minutes at most.
