# A repeated finish-restore dropped the entries of packs that could return

- **Found by** an independent model tester of restores, by reading.
- **Symptom:** after an interrupted `finish-restore --accept-data-loss`, the repetition deleted entries that the first run would keep.
- **Cause:** accepting the loss cleared `whole_log`, so the missing packs were taken for an old file's collected garbage.
- **Fix:** the restore keeps that fact in `had_whole_log`.
- **Test:** `TestRepeatedFinishKeepsTheEntriesOfPacksThatMayReturn`.
