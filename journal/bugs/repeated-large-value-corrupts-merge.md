# Compaction committed a file that the reader refused

- **Found by** an independent model tester of storage.
- **Symptom:** one OTLP request had 40 resources with a short attribute, and one with 18 MiB in that attribute and 800 records. After
  compaction, `SELECT *` and searches over the tenant's other events in the file got `corrupt_file`, for good.
- **Cause:** DELTA_BYTE_ARRAY stores the first value of each page in full, and the page count follows the size of the dictionary. A shared
  value thus took the square of its size over 256 KiB. The reader refused a chunk above 1 GiB, and nothing checked that at encoding.
- **Fix:** a column gets a dictionary if runs that span pages would add over a quarter to its text. A file is completed only after the
  reader's parsers have accepted its index and each chunk's trailer; otherwise a merge splits, and a writer quarantines the record.
  The reader accepts the large chunks that exist, and decodes a run that spans pages into one entry.
- **Cost:** each trailer and index is parsed once at encoding. An existing file still decompresses the value once per page that a query reads.
  A stored chunk of 1.1 GiB exceeded the default `query_memory_bytes` when read whole, until a merge rewrote the file as 17 MB. A limit of 4 GiB read it.
- **Tests:** `TestSharedLargeValueIsStoredOnce`, `TestVersion1ChunkAboveMaxSizeIsReadable`, `TestFileThatReaderRejectsIsNotCompleted`.
