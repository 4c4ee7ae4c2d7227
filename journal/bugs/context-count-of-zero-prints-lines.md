# `zorvane context -B 0` printed earlier lines

- **Found by:** A model that was fixing the order of equal times.
- **Symptom:** `-B 0` and `-A 0` each printed up to 50 lines.
- **Cause:** The API reads a count of 0 as its default.
- **Fix:** The command prints only the requested lines. The API is unchanged.
- **Test:** `TestContextAndPatterns`.
