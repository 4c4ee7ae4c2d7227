# Merging 5 MB took each compactor in turn past 5 GiB

- **Found by** an independent model tester of limits.
- **Symptom:** a merge of 256 million empty events and one request with 1,024 long names killed a compactor, and moved to the next.
- **Cause:** Parquet metadata repeats each column's name for every row group, here 2 GB. The planner counted only input bytes, and a failed job was retried without end.
- **Fix:** the planner counts at least 4 bytes per row. A merge splits once its metadata passes 64 MiB. A job during which three compactors
  have died is halved at each death, and the inputs of its last merge are copied. The compaction now peaks at 89 MiB.
- **Cost:** more files for such data, and one ping before each job, which tells a crash from a compactor that was already down.
- **Tests:** `TestMergeDoesNotRepeatLongNamesForManyRowGroups`, `TestRowsBoundAMergeOfSmallFiles`, `TestMergeThatCrashesCompactorsIsCopied`,
  `TestOnlyADeathDuringTheJobIsAttributedToIt`.
