# `=` missed a prefixed UUID in files of format version 1

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** After the upgrade, `id = 'req_<uuid>'` had no rows.
- **Cause:** The lookup probed hashes for the groups of the UUID, which those filters lack.
- **Fix:** Such a value does not use version 1 filters. A bare UUID still does.
- **Cost:** These lookups scan the column in old files.
- **Test:** `TestVersion1FiltersAreNotProbedForEmbeddedUUID`.
