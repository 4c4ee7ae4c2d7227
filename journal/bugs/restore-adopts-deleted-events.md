# A restore committed deleted events if the change log had lost its end

- **Found by** an independent test of the restore's salvage.
- **Symptom:** 20 deleted events were visible, 10 of them in a pack that the restore had committed. The deletion's object was intact.
- **Cause:** a log without its end has no gap, so it counted as whole. The restore then repeated commits, and never looked for deletions.
- **Fix:** every restore repeats the deletions after its revision, a lossless one too. Commits and deletions are applied in the order of their intents' revisions, and a writer reads that
  revision after it has waited for the last deletion. No commit is repeated if a trim shows the log incomplete, or if such a deletion cannot be applied.
- **Left:** two cases, which were [fixed later](restore-misses-collected-deletion.md).
- **Cost:** a lossless restore lists the packs and reads the manifests once more. That was not measured.
- **Tests:** internal/backup/lost_log_end_test.go.
