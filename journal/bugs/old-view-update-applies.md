# An old update file applied to a newly saved view

- **Found by** a review of the code.
- **Symptom:** none was seen. A restarted node could load tenants that its last view lacked.
- **Cause:** the update file outlived a new base file with the same checksum.
- **Fix:** writing the base file deletes it.
- **Test:** `TestOldUpdateDoesNotApplyToAnEqualBaseFile`.
