# A deletion erased the alert history of other tables

- **Found by:** An independent model tester who checked recorded histories.
- **Symptom:** An admin key that was limited to `events` erased the labels in the history of a rule on `logs`.
- **Cause:** Instances were compared with the tenant's one `DeletionSnapshot`.
- **Fix:** From cluster version 4 on, an instance's snapshot advances past the deletions whose records name other tables. The controller writes a tenant's records in order, so that none is missing. The checks of the metastore and the controller are unchanged.
- **Cost:** One listing of the tenant's deletions for each deletion.
- **Test:** `TestDeletionErasesOnlyTheHistoryOfItsTable`.
