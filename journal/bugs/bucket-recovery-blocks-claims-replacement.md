# After a loss of claims, a claims partition without quorum was never replaced

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a recovery from the bucket alone, two of five queue nodes died, and 0 of 40 new events appeared.

**Cause.** The metastore kept the confirmed position of the lost log, and that position is only raised. No member had it, so none could be copied.

**Fix.** The controller checks each confirmed position at its election and every second. If the partition lacks it, the controller records a loss of
claims, which `zorvane status` reports, and confirms the present end.

**Cost.** One read of the metastore and one status request for each shard and second.

**Test.** `TestSurveyReplacesALostConfirmedPosition`.
