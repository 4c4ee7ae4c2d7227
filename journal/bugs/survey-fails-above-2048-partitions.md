# The controller's survey could not read more than 2,048 partitions

**Found by** an independent model tester of the write path, by reading.

**Symptom.** None was seen in a cluster. The survey repeats missed trims and detects lost records.

**Cause.** It read two keys for each partition in one transaction, which has a limit of 4,096 operations.

**Fix.** `ListClaimedRanges` reads 2,048 partitions at a time.

**Cost.** None.

**Test.** `TestClaimedRangesAreListedPastTheTransactionLimit`.
