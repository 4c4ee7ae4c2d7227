# Reading one rare field took 14 times the query's memory limit

- **Found by** an independent model tester of limits.
- **Symptom:** `GROUP BY` on one of 9,900 resource attributes took a worker to 3.5 GB, with a limit of 256 MiB.
- **Cause:** the decoder listed every entry of the overflow column before it selected any, and the query was charged afterwards, for the result alone.
- **Fix:** the decoder finds the entries of one name in the packed codes, and decodes only those. A read of all fields proceeds in parts of about a
  million values. The buffers are charged to the query before they are allocated. The worker now peaks at 284 MiB.
- **Cost:** each part decompresses the column again. A query near its limit can now get `query_memory_limit`.
- **Tests:** `TestFoldedFieldDecodesWithoutTheOthers`, `TestLargeOverflowColumnIsDecodedInParts`.
