# One boolean field crashed writer after writer

- **Found by:** An independent model tester of the senders.
- **Symptom:** An acknowledged event with a content key and a boolean caused 34 panics in 50 s, and hid the later events of 4 of 12 other tenants.
- **Cause:** Content keys hashed every column with a function written for IDs, which are never booleans. Only the encoder recovered from a panic.
- **Fix:** Booleans are hashed. A panic while a writer decodes a header, computes keys or removes duplicates quarantines that record.
- **Cost:** Such a record keeps all its rows, so its replay can store duplicates.
- **Test:** `TestBooleanIsPartOfAContentKey`, `TestEventKeysDependOnValuesAndNotOnTheirEncoding`, `TestPanicInEventKeysQuarantinesOnlyItsRecord`
  and `TestPanicInRowRemovalQuarantinesOnlyItsRecord`.
