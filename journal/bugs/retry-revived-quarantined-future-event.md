# A retry brought back a deleted future event that had been in quarantine

- **Found by** the project's own expected failure.
- **Symptom:** a deletion covered a quarantined request with events in the future. After its replay, a regrouped retry stored them.
- **Cause:** events that are later than the last deletion are looked up only in the files from before it, and the replay writes a later file.
- **Fix:** before it commits a file with erased rows, a replay raises the tenant's `last_deletion_time` and `max_deleted_time` to the times of its records. A deletion itself raises the latter only to the latest row that it covers,
  so [one without an end](../sent-hashes.md#deletions-without-an-end) causes no lookup for later events.
- **Cost:** one transaction per such replay, and one pass over the entries per deletion.
- **Test:** `TestRegroupedRetryRevivesNoFutureEventThatWasInQuarantine`, `TestDeletionWithoutAnEndCausesLookupsOnlyUpToTheLatestStoredTime`.
