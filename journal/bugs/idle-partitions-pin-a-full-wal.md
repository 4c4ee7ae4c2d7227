# Idle partitions pinned a full WAL

- **Found by:** An independent model tester of the queue.
- **Symptom:** A node with no backlog kept all its segments and stored no payload.
- **Cause:** Each election leaves an empty entry in idle partitions, which retains its segment. Relocation was disabled at the last spare file.
- **Fix:** Relocations and repairs run whenever they leave a quarter of a segment for trims.
- **Test:** `TestIdlePartitionsAndRestartsDoNotPinAFullDisk`.
