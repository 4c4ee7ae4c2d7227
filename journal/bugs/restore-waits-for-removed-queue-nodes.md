# `finish-restore` needs queue nodes that were removed after the backup

- **Symptom:** with `--backup-interval 0`, a restored backup names partitions whose nodes were drained and removed since. `finish-restore` fails, also with `--accept-data-loss`.
- **Cause:** every partition of the restored metadata must answer. Only the change log records that one was deleted, and it was disabled.
- **Fix:** open; no code was tried. A removed node and one that is merely down give the same answer, none. If `--accept-data-loss` dropped such partitions, a command that
  today refuses during a queue outage would discard acknowledged events that still exist. Starting empty nodes with those names is the operator's statement that their
  disks are gone, and the error asks for it.
- **Test:** `TestKnownBugRestoreWaitsForRemovedQueueNodes`.
