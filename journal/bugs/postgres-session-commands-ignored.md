# Two session commands succeeded without their effect

- **Found by:** An independent model tester of the clients and connectors, by reading the code.
- **Symptom:** `DISCARD ALL` freed no prepared statement, and `SET TIME ZONE 'UTC+3'` left the session in UTC.
- **Cause:** The first was ignored, and the second only had to contain "UTC".
- **Fix:** The first closes all statements, and the second is refused.
- **Test:** `TestDiscardAllClosesPreparedStatements`, `TestTimeZoneWithAnOffsetFromUTCIsRefused`.
