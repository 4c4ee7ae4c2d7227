# A versioned bucket went unnoticed

- **Found by:** a review of the docs and the journal.
- **Symptom:** retention and tenant deletion erased nothing in a versioned bucket without a lifecycle rule, and nothing reported it.
- **Cause:** a deletion there only adds a delete marker.
- **Fix:** a deletion lists the object's versions and deletes each. If the bucket refuses, it leaves a marker, and the status has the warning `bucket_versioned`.
- **Cost:** two more permissions, and one more request per deletion, in a versioned bucket.
- **Test:** `TestDeleteErasesEveryVersionOrLeavesAMarker`, `TestUploadWithVersionIDMarksLocationAsVersioned`.
