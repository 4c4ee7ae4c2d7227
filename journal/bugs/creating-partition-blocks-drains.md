# A partition that was placed on a dead node blocked every drain

**Found by** an independent model tester of the queue.

**Symptom.** A partition was created within the lease of a queue node that had just died. 90 s later, `zorvane node drain` had drained nothing.

**Cause.** A new partition needs all three members, and placement drained nothing while any partition was being created.

**Fix.** A partition in creation that has a dead member is deleted. Each other one delays only one drain.

**Cost.** None.

**Tests.** `TestPartitionThatStaysInCreationDelaysOnlyOneDrain`, `TestOnlyPartitionsWithoutRecordsAreDiscarded`.
