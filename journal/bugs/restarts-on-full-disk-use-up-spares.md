# Restarts on a full disk left the WAL unwritable

- **Found by:** An independent model tester of the queue.
- **Symptom:** After two restarts, a node logged `no space left on device` for good.
- **Cause:** Each start takes a spare file. Without one, `--min-free-bytes` forbade the segment whose sync would have freed the others.
- **Fix:** A segment without a spare may use the space of `--min-free-bytes`. Relocation then frees the segment of the previous start. A spare that was deleted is forgotten.
- **Cost:** If another program has taken that space too, the node is unready until one segment fits.
- **Test:** `TestStartWithoutSparesUsesTheReservedDiskSpace`, `TestDeletedSpareIsNotRetried`, `TestIdlePartitionsAndRestartsDoNotPinAFullDisk`.
