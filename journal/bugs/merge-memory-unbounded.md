# A merge of 531 KiB took over 3 GiB

- **Found by** an independent model tester of storage, who also found [the growth of the metadata](footer-growth-kills-compactors.md).
- **Symptom:** two OTLP requests with 9,000 resource attributes and 3,500 records each exhausted the compactor that merged them.
- **Cause:** each was one row group of 31 million values, which the merge decoded at once, with a copy of each short folded string for every row.
  Memory was reserved by compressed size.
- **Fix:** a row group has at most 6,291,456 values. A merge decodes larger ones, and large overflow columns, in parts, and shares short strings
  after 4 MiB of copies. It reserves memory by decoded size first. The merge now peaks at 459 MiB.
- **Same mistake:** a large string that rows of many days share was stored in the file of each day. A merge whose outputs pass twice its inputs plus 64 MiB now splits.
- **Cost:** with the default `--compaction-memory-mib`, a compactor runs at most 16 merges of full row groups at once.
- **Tests:** `TestValuesBoundTheRowGroupsOfOneRequest`, `TestShortFoldedValuesAreShared`, `TestMergeDoesNotRepeatALargeValueForManyDays`.
