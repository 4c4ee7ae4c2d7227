# A bulk request to a second index got 201 and was dropped

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** The same documents, posted to `/elasticsearch/app/_bulk` and `/elasticsearch/audit/_bulk`, were stored only in `app`.
- **Cause:** The request ID omitted the index in the path, and the key of an `_id` omitted `_index`.
- **Fix:** Both include it.
- **Test:** `TestEqualDocumentsOfTwoIndexesAreBothStored`.
