# Pruning could empty the change log after a failed flush

- **Found by** an independent model tester of the operator's tools, by reading.
- **Symptom:** with `--backup-count 1`, no log object remained, which a restore takes for a lost log.
- **Cause:** `prune` ignored the failure of the flush that adds an object after the backup.
- **Fix:** it then keeps the last object. It deletes the others, so that it can still free a full bucket.
- **Test:** `TestPruningKeepsTheLastLogObjectIfTheSyncFails`. Two tests expected the deletion of the only object, and now write a second one first.
