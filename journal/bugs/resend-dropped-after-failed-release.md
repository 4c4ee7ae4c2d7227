# After a failed release, a resend was dropped, and a discard removed the only copy

- **Found by** an independent test of the operator's tools.
- **Symptom:** `zorvane key release` failed for lack of a compactor. Resends with a valid key got 200, and 0 of their 50 events were visible, also after `zorvane key discard`.
- **Cause:** the release logged claims while the record was still withheld. The record was then the winner, but nothing replayed it, and it could be discarded.
- **Fix:** a release first marks the records as [released](../released-records.md), and they claim only once the change log has that. The controller releases each withheld record that already holds a claim.
- **Cost:** a release copies its records once, and waits for the change log. The controller reads each withheld record once per term. A discard needs the object store and the deduplicators.
- **Left:** a claim that an earlier version has left cannot be found once it has expired, or once its record is discarded.
- **Tests:** `TestResendAfterAFailedReleaseSurvivesADiscard`, `TestWithheldWinnerIsStoredWithoutAnOperator`, `TestDiscardKeepsAWithheldWinner`.
