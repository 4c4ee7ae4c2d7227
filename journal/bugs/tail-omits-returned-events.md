# A tail omitted the events that a raised retention brought back

- **Found by** an independent model tester, by reading.
- **Cause:** a tail delivers the writers' commits. Held files return through compaction, so they became visible without a commit.
- **Fix:** such a swap marks `entries/swap`, and catalogs expire the earlier cursors of its tables. A restarted catalog reads the mark from the history.
- **Rejected:** delivering the files. A tail that was open before the retention was lowered would get their events twice, and a cursor does not know when its tail began.
- **Test:** `TestEventsThatARaisedRetentionBringsBackEndTheTailsOfTheirTable`.
