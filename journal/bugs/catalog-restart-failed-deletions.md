# A rolling restart of the catalogs failed deletions

- **Found by:** An independent test of the operator's tools.
- **Symptom:** During 16 restarts that obeyed `check-stop`, 2 of 23 deletions got 503 `ingest_not_visible`, `deletion_unconfirmed` or `node_unreachable`.
- **Cause:** A wait for commits asked each of two catalogs once, and could span both restarts. The request to the controller was not repeated after an election.
- **Fix:** The wait is repeated on the current view until a catalog answers, also for `wait_for_ingest`. The gateway repeats its request to the controller, which recognizes it by the deletion's ID.
- **Cost:** While every catalog is down, these requests fail after their timeouts of about 20 s, and no longer at once.
- **Test:** `TestWaitIsRepeatedUntilACatalogAnswers`, `TestDeletionFollowsTheControllerThroughARestart`.
