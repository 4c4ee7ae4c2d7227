# Failed commits suppressed `ZorvaneCommitsStalled`

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** With a full metastore, the counter behind the alert rose by 37 in 30 s.
- **Cause:** `zorvane_writer_commit_seconds` observed every attempt.
- **Fix:** It observes only successful commits.
- **Test:** `TestFailedCommitIsNotCounted`.
