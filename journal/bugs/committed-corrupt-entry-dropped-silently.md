# A corrupt acknowledged entry was dropped without a report

- **Found by:** An independent model tester of disk faults.
- **Symptom:** With one disk rolled back and one bit flipped on another, two requests that were acknowledged just before a crash were lost, and the status had no problem.
- **Cause:** The [automatic drop](one-flipped-bit-halts-a-partition.md) trusted a commit index that is stored after the acknowledgement.
- **Fix:** The member records a possible loss in the metastore first, and keeps the entries until that succeeds. It skips the record only if both other members vote, which proves that the entry was never committed. Otherwise the disks look the same as after one flipped bit in an unacknowledged entry, so a halt would stop that case too. Syncing the commit index before each reply would add a sync to every append.
- **Cost:** A false `queue_records_lost` when the dropped entries were never acknowledged. The partition waits for the metastore before such a drop.
- **Test:** `TestAcknowledgedCorruptEntryIsDroppedOnlyAfterTheLossIsRecorded`.
