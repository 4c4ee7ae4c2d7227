# Events that were acknowledged after a loss of all queue disks never appeared

**Found by** an independent model tester of recovery.

**Symptom.** All queue disks were emptied or rolled back. 400 new events got 200, 110 of them never appeared, and `zorvane status` reported nothing.

**Cause.** The partitions acknowledged new records at offsets that were already committed, so no writer read them.

**Fix.** A restart of a majority starts a generation, which enters the chained checksum. The controller moves the committed position of a
diverged partition back to the first generation from which nothing was committed, records the loss and replaces the partition.

**Cost.** One metastore key for each partition and generation.

**Tests.** `TestEventsAcknowledgedAfterTheLossOfEveryQueueDiskAreStored`, `TestRecoveryFromTheBucketAlone`, `TestRecordsAfterARollbackHaveANewLogGeneration`.
