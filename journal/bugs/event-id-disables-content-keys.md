# One event ID removed the content keys of its whole request

- **Found by:** A script on real processes.
- **Symptom:** A regrouped Loki retry gained one line with the tenant's `event_id_field`, and its other 1,000 lines were stored twice.
- **Cause:** A record named one field for its keys: the event ID field, or `_time` for content keys.
- **Fix:** A record can have both. A row without an ID gets the same key as in a request without IDs. Rows with IDs stay in the anchor, so
  they still distinguish two senders.
- **Cost:** Such a record has version 3, which an older writer quarantines, and one more claim for each row without an ID. Other records are unchanged.
- **Test:** `TestEventsWithoutIDsKeepTheirContentKeysBesideEventIDs`.
