# The previous controller and writers trimmed a restored cluster's events

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a zone that was cut off during the restore returned, and 16 of 20 acknowledged requests stayed invisible.
- **Cause:** a controller compared its store with the bucket only at the start of its term.
- **Fix:** each flush lists the markers after its upload, and `finish-restore` lists the log after it has written its marker. One of them always finds the other's object. A sync also names the caller's generation.
- **Cost:** one listing for each copy of each log object, about five flushes a second at most. With `--backup-interval 0`, a trim waits up to 2 s for a listing.
- **Test:** `TestRestoreFencesAControllerThatStillRuns`.
