# A partition that did not answer counted as empty

- **Found by** a review of the code, and reproduced by an independent model tester of the operator's tools.
- **Symptom:** 13 of 40 tenants lost their events in a restore that reported no loss.
- **Cause:** a timeout of a `creating` partition was taken for proof that it never started.
- **Fix:** it is skipped only if two of its members answer, and none has had a record.
- **Test:** `TestUnansweredPartitionIsSkippedOnlyIfItsMembersProveItEmpty`.
