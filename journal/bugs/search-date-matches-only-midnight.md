# `_time:2027-01-08` matched only midnight

- **Found by:** An independent model tester of the clients.
- **Symptom:** There was no row and no warning.
- **Cause:** The date was compared as one instant.
- **Fix:** It is the range of that day in UTC.
- **Test:** `TestSearchForADateMatchesTheWholeDay`.
