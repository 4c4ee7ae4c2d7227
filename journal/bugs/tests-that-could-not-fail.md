# Tests that could not show a fault

- **Found by** a model's reading of the journal, and by independent model testers who compared changed tests with their predecessors.
- **Symptom:** none in the product. Each test below fails under the mutation beside it.

| gap | test | mutation |
|---|---|---|
| The simulated disk cannot show a missing system call | `TestSyncsReachTheKernel` | No `fdatasync`; no sync of the directory |
| Recovery's sync | `TestRecordsRecoveredFromThePageCacheSurviveAPowerLoss` | No sync |
| A vote before its sync | `TestVoteCountsOnlyAfterItsSync` | The vote is not held |
| `crash.log` | `TestPanicDiscardsTheDiskIfOthersHaveALeader`, `TestPanicKeepsTheOnlyCurrentDisk` | The disk is always kept; it is never kept |
| Defragmentation | `TestDefragmentationShrinksTheFileAndKeepsEveryKey` | No defragmentation |
| 2 of 4 locations had replaced 1 of 3, which is unsafe | `TestStoppedLogNeedsNoQuorumButObeysAMarker` tries every subset of 3, 4 and 5 | One answer suffices; a majority is required |
| A stub had replaced the controller's record | `TestLossOfTheLastEndThatAControllerReadIsAProblem` | The record's field is renamed |
| The last date was no longer asserted | `TestDateAfterTheRangeSaturatesAtTheLastDate` | A late literal saturates a day earlier |
| The Collector's and rsyslog's settings were copies of the documented ones, and rsyslog's memory queue was dropped | Both tests read `docs/agents.md` | `min_size` is raised; `event_id_field` names another field |
| Fault tests passed without `duckdb` | With `CI=true` they fail | `duckdb` is not on `PATH` |

The other tests that had been changed after a failure:

| change | state |
|---|---|
| The final check runs two queries per core | That is the original 64 on CI's 32 cores. With 64, two copies of the test of a full metastore passed at once on four busy cores |
| `TestQuotaSpansGateways` has a long lease timeout | It hid [a bug](successor-repeats-used-burst.md) |
| A test retries `ReadClock` | Kept. A slow read returns an error and no time, and the controller reads again at its next tick |
| `isProcessRunnable` was retried, and the demo's stale notice tolerated | That code is deleted, and any notice fails the test again |
| `bench` caps panels, and repeated checks that timed out | A panel's wait counts toward its latency and timeout. `query_timeout` now fails the check |
