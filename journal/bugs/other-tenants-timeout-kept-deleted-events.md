# Another tenant's `query_timeout` kept deleted events on disk

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A tenant with a `query_timeout` of 24 h shared writers' packs with one that deleted events. After 150 s the deletion still waited for `replaced_packs`, and 4 packs had the value. With equal timeouts it was erased after 29 s.
- **Cause:** A replaced shared pack waited for the longest timeout of its tenants, unless one of them was deleted or had expired data. Deletions of events were not considered.
- **Fix:** The wait is at most the timeout of each tenant with a pending deletion that waits for the garbage record.
  A first version considered only packs from before the deletion. A review showed that a deletion also waits for later ones, which steady ingest always has.
- **Cost:** Another tenant's long query can miss such a pack, and then starts again on a newer snapshot, as it does after an expiry.
- **Test:** `TestSharedPackWithDeletedEventsWaitsOnlyForTheDeletingTenant`.
