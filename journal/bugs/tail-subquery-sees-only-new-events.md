# A tail's subquery read only new events

- **Found by:** an independent model tester of the clients.
- **Symptom:** `trace_id IN (SELECT ...)` skipped logs whose spans were older than the call.
- **Cause:** Every stage inherited the tail's `AfterSnapshot`.
- **Fix:** Subqueries list whole tables. Later pages of a backlog read them at the current snapshot, since compaction may have passed that of the backlog.
- **Cost and limits:** Each call scans the table of the subquery.
- **Test:** `TestTailSubqueryReadsTheWholeTable`.
