# A repeated version of a bulk document was dropped

- **Found by:** An independent model tester of the senders.
- **Symptom:** The states `up`, `down`, `up` of one `_id` were stored as `up`, `down`.
- **Cause:** By default, `_index` and `_id` gave an event a content key. But an `_id` names a document, and not one of its versions.
- **Fix:** Bulk requests have no content keys, so rsyslog needs `event_id_field=_id` again. A review removed them also from untimed events and
  from OTLP records without a `log.record.uid`. A Loki key covers every event before the third fractional time, not one event for each time.
- **Rejected:** Keys for timed documents only. Their time may be a constant such as `created_at`, or in whole seconds.
- **Test:** `TestEachVersionOfABulkDocumentIsStoredByDefault`, `TestOTLPRecordWithoutAUIDOrATimeHasNoContentKey` and
  `TestContentKeysWithoutUIDsDependOnEveryEarlyEvent`.
