# A deletion skipped events with future times

- **Found by:** an independent test with inputs like those of public bug reports.
- **Symptom:** Of a user's three events, two came from a source whose zone was ahead. A deletion without `end` matched one, and gave no warning.
- **Cause:** `end` defaulted to the time of the request. That bound was meant to spare later events, which the deletion's snapshot already does.
- **Fix:** `end` defaults to the greatest time. It stays a member of the reply and the record, so the commands and gateways of 0.3.0, which pass it on, get the fix too.
- **Cost:** The command and the web UI also delete the matches that arrive between their dry run and the confirmation. They report the final count.
- **Test:** `TestDeletionWithoutAnEndCoversEarlierEventsOfAnyTime`.
