# A stale snapshot reported collected files as lost

- **Found by:** independent model testers of queries and of request histories.
- **Symptom:** An `allow_stale` query got 500 `file_not_found` although no data was lost.
- **Cause:** The coordinator returned the worker's error whether or not the listing was stale.
- **Fix:** On a stale listing it is 503 `snapshot_too_old`.
- **Cost and limits:** A real loss shows only once a current snapshot is known.
- **Test:** `TestMissingFileOfAStaleSnapshotIsNotReportedAsLost`.
