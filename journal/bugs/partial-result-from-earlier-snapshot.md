# Partial results showed deleted events, and lacked events within `covered`

- **Found by:** an independent test of the read path.
- **Symptom:** A query that joined another's fill got a first partial result with events that had been deleted before it started, or without events that an earlier query had counted.
- **Cause:** A waiter previewed the window after any step, also one that had listed its files before the waiter arrived.
- **Fix:** Steps are numbered. A waiter previews only a step that started after it, that is not stale unless the waiter allows that, and whose snapshot reaches its minimum.
  Comparing snapshots alone was not enough: a query without `min_snapshot` must still see what a finished one saw.
  With only that, a query that joined a fill of two steps got no partial result at all. So the next step after such an arrival scans only the new commits.
- **Cost:** One more listing and refresh, at most once between two steps of a fill.
- **Test:** `TestPartialResultsHaveEveryCommitBeforeTheirQuery`.
