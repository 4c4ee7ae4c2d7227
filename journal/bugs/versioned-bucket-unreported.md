# A versioned bucket went unnoticed

- **Found by:** a review of the docs and the journal.
- **Symptom:** retention and tenant deletion erased nothing in a versioned bucket without a lifecycle rule, and nothing reported it.
- **Cause:** a deletion there only adds a delete marker.
- **Fix:** the status has the warning `bucket_versioned` when the controller's last upload got a version ID. Erasure still needs the rule.
- **Cost:** the warning also appears if the rule exists, because reading it needs another permission.
- **Test:** `TestUploadWithVersionIDMarksLocationAsVersioned`.
