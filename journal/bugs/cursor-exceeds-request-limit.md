# The server refused its own cursor

- **Found by:** independent model testers of queries and of request histories.
- **Symptom:** A page that ended at a 600 KB sort key had a cursor of over 1 MiB, which got `body_too_large`.
- **Cause:** The cursor held the whole sort key.
- **Fix:** A key over 4 KiB is carried as a prefix and a SHA-256 digest. The gateway first looks up the row with that digest, and continues from its full key.
- **Cost and limits:** Such a page takes two queries. If the row has expired, rows with the same time and 4 KiB prefix may repeat.
- **Test:** `TestCursorWithALargeSortKeyIsAccepted`.
