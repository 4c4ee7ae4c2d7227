# An hour's usage changed after it was final

- **Found by:** an independent test of request histories.
- **Symptom:** The metastore had no quorum, or a query worker was frozen, across a full hour. A listing 62 s after that hour had 10 events and no query, and a later one 1,010 events and 51 queries.
  Just after a restore, a listing also fell for some seconds.
- **Cause:** Finality followed the clock, while updates added whatever they found to its own hour. Listings of usage did not wait for a restored snapshot to be complete, as those of files do.
- **Fix:** Commits keep their hour. A catalog refuses a final hour while commits after an update of that hour are uncounted, or while those of a restored snapshot are. Its client then asks for an update and reads again.
  Query costs cannot be waited for, since a worker may never return. So those that are collected too late go to the current hour. An update takes its hour from the wall clock, and no longer from the last saved reading, which is old after an outage.
- **Cost:** A listing of the last hour can get 503 while no update can be stored.
- **Test:** `TestFinalHourIsNotListedWhileItsCommitsAreUncounted`, `TestLateCostsDoNotChangeAFinalHour`, `TestCommitAfterAnOutageDoesNotChangeAFinalHour`.
