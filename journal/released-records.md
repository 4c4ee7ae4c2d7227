# Released records

A withheld record can be discarded, so no copy may be dropped for it. But a release must claim the record before it stores the rows, and can
[fail in between](bugs/resend-dropped-after-failed-release.md) or be [undone by a restore](bugs/restore-undid-release.md).

Only the last option was built. The others were rejected by reading the code, and nothing was timed.

| option | result |
|---|---|
| Writers disregard a withheld winner, as they do an unreadable pointer | A claim does not show that its winner is withheld, so every duplicate would need a catalog's listing. Writers of the previous release would still drop the copy |
| A release gives the records the reason of a deferred claim | A deferred record holds back the expiry of claims from its commit on, so its replay skips the lookup. A withheld one does not, and would be stored beside a resend whose claim has expired |
| A new reason, which counts as deferred but is looked up as a late record | Chosen. Waits, deletions and the sweep already handle deferred records. The previous release replays an unknown reason as a late record and never discards it, so no cluster version is needed |

The wait for the change log is in the replay, not in the operator's call, because the sweep can see the mark first.

Claims of withheld records exist all the same: a controller of the previous release makes them, and so does a writer that claims a record just before
the revocation is committed, and then crashes. In both cases the record had been accepted, and a copy may have been dropped for it. So the controller looks up the request ID of
each withheld record, and releases the winners. A check at the discard alone would come too late, since claims expire.
