# A restore marker with one copy halted the next restore

- **Found by** an independent model tester of restores.
- **Symptom:** after two restores, each with another of two stores down, queries got 503 `metastore_rolled_back`.
- **Cause:** the marker was written to a read quorum. Two of those need not overlap, so both restores took one generation.
- **Fix:** the marker also needs `--object-copies` copies.
- **Cost:** with one of two stores down, `finish-restore` refuses until it returns or is left out of `--object-endpoints`.
- **Test:** `TestRestoreMarkerNeedsACopyInEveryReadQuorum`.
