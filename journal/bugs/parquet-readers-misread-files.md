# Trino and parquet-java misread the files

- **Cause:** `_overflow` was a repeated group without the `LIST` annotation, which Parquet permits and Trino reads as NULL. And `created_by` was
  only `zorvane`. parquet-java takes a writer whose version it cannot parse for one with its own old bug in `DELTA_BYTE_ARRAY` pages, and refuses the file.
- **Fix:** a required `LIST` of required elements, which has the same levels, so no page changes; and a `created_by` with a version and a build. The version is
  constant, since a release name would make equal events give different files. Zorvane reads its private index, so this needs no cluster version.
- **Checked** with Trino 434 on the events of the golden files: NULL before, and 101 folded values after, as DuckDB counts. In parquet-java 1.13.1,
  `CorruptDeltaByteArrays.requiresSequentialReads` went from true to false. Neither program runs in CI: Trino is 750 MB.
- **Tests:** `TestOverflowColumnIsAnAnnotatedList` and `TestCreatedByHasAVersionAndABuild` pin the metadata.
