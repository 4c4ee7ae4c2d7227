# `SET TIME ZONE 'posix/UTC'` was refused

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The command failed, although that zone is UTC and had been accepted before.
- **Cause:** The refusal of other zones knew only the prefix `Etc/`.
- **Fix:** It knows `posix/` too.
- **Test:** `TestTimeZoneWithAnOffsetFromUTCIsRefused`.
