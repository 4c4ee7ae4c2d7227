# A full claims WAL never drained

- **Found by:** An independent model tester of the queue.
- **Symptom:** 271,841 of 380,000 acknowledged events were visible five windows after the load.
- **Cause:** Claims expire after the backlog is committed, and committing it needs new claims.
- **Fix:** The claims WAL's budget and its limit on entries refuse data appends instead of claims. Claims are refused only at the disk's last spare file. `zorvane status` reports `queue_full`.
- **Cost:** The claims WAL exceeds its budget by the claims of the backlog, and every tenant gets 503 until enough expire. If those claims fill two disks, an operator must free space.
- **Test:** `TestFullClaimsWALRefusesDataAndAcceptsClaims`, `TestClaimsAreAcceptedAboveTheBudgetUntilTheDiskIsFull`.
