# A tail returned deleted events

- **Found by:** three independent tests, of the read path, of request histories and of tenants' features.
- **Symptom:** One client polled a tail, a deletion returned 200, and another client's equal poll had all five events, the three deleted ones included.
- **Cause:** Equal polls share a result, whose key had the plan and the files. A deletion changes neither: it is attached to the files of a listing.
- **Fix:** The key has each file's deletions. The other caches of a query worker hold bytes or filters of immutable files, or are keyed by the table's epoch.
- **Cost:** A poll after a deletion scans its files again.
- **Test:** `TestEveryReadFollowsCommitsDeletionsAndCompactions` calls each endpoint that reads events with warm caches, after commits, deletions and a compaction.
