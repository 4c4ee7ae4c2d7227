# A partition that could not commit turned hedges into duplicates

**Found by** an independent model tester of the queue, with failing disks and with a node that lost packets above 1,400 bytes.

**Symptom.** 60 requests were sent once each. After a fault that outlasted the window, 16-41 of them were stored twice.

**Cause.** The leader held the first copy uncommitted, and the hedge was stored from another partition. A status request needs only
heartbeats, so the window ran out, and the ends that expiry waited for omitted the copy. It committed later and won a new claim.

**Fix.** Each tick of expiry flushes every partition: the leader answers once it has applied every entry that its log had at the request.
It has also committed an entry of its own term by then, so an entry that only another member has can never commit. A failed flush stops the window.

A barrier entry would prove the same, but an idle partition is never trimmed, so those entries would accumulate and pin WAL segments.

Two related mistakes, found by reading, are fixed with it:

- The window ran while a full queue refused every retry. It now stops, unless a claims WAL is half full: only expiry frees that one.
- The expiry record had one tick for each minute of the window, so a window of weeks could exceed the metastore's request limit. It now keeps about 60-120.

**Cost.** Claims are kept for as long as any partition cannot commit.

**Tests.** `TestFlushCoversAnAppendThatCommitsLater`, `TestClaimsOutliveAnUncommittedAppend`,
`TestFullQueueSuspendsExpiryWhileClaimsHaveSpace`, `TestExpiryRecordIsBoundedForALongWindow`.
