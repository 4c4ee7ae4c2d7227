# A lossless restore undid a release

- **Found by** an independent test of the operator's tools.
- **Symptom:** a query returned 51 events after `zorvane key release`, and 1 after a restore that reported no loss.
- **Cause:** neither a release nor a discard waited for the change log. The records had left the queue, so nothing repeated the decision.
- **Fix:** no released record is replayed before the change log has its release. Both calls also wait for the log before they reply, and otherwise fail with `not_backed_up`.
- **Cost:** two waits for the change log in a release, and one in a discard.
- **Tests:** `TestReleasedRecordClaimsNothingUntilTheChangeLogHasItsRelease`, `TestDecisionOnWithheldRequestsSucceedsOnlyIfARestoreKeepsIt`.
