# `SET TIME ZONE 'UTC +3'` succeeded, and times stayed in UTC

- **Found by:** An independent model tester.
- **Symptom:** As in the title. So did `'UTC+0.5'`, a zone with `UTC` in a comment, and any zone after `SET "TimeZone"`.
- **Cause:** A pattern searched the whole statement for `UTC` without an adjacent offset.
- **Fix:** The zone is taken from the statement's tokens, and must be `UTC` with a zero offset as a whole.
- **Test:** `TestTimeZoneWithAnOffsetFromUTCIsRefused`.
