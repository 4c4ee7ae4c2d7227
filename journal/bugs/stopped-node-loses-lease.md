# The record of a stopped node never expired after a restore

- **Found by** an independent model tester of the operator's tools, by reading.
- **Symptom:** the record had no lease, so revocations would always list the node as unconfirmed.
- **Cause:** the change log has no leases. A change of the drain mark dropped the lease too.
- **Fix:** `finish-restore` grants a new lease, and the drain mark keeps it.
- **Test:** `TestRecordOfAStoppedNodeHasALeaseAfterARestoreAndADrain`.
