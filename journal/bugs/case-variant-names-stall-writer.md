# Names that differ only in case stalled a writer

- **Found by** an independent model tester of limits.
- **Symptom:** each request with 1,024 long names that are equal in lower case took a writer 3 s, and other tenants' freshness passed 30 s.
- **Cause:** the search for a free Parquet column name started at the suffix 2 for every column, and converted the name to lower case at each step.
- **Fix:** the search continues from the last number of the same lower-case name. The chosen names are unchanged, and nothing costs more.
- **Test:** `TestNamesThatDifferInCaseTakeLinearWork`.
