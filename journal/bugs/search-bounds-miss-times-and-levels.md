# Bounds in a search missed stored times and some levels

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `ended:>"2027-01-05 13:00"` matched `2027-01-05T12:00:00Z`. `level:>=warn` missed `ERROR2` and `dpanic`.
- **Cause:** Strings were compared as text, and the table of levels lacked those names.
- **Fix:** Two times are compared as times. The table has the names of OpenTelemetry and zap.
- **Cost:** A time bound parses each string, and a level has up to three more spellings to probe.
- **Test:** `TestSearchBoundComparesStoredTimesAsTimes`, `TestLevelBoundsIncludeOpenTelemetryAndZapLevels`.
