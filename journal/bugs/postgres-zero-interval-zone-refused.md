# `SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE` was refused

- **Found by:** An independent model tester of the PostgreSQL drivers.
- **Symptom:** The command, which Sequelize sends by default, failed although that zone is UTC.
- **Cause:** The refusal of other zones knew only names and plain offsets.
- **Fix:** It accepts an interval of zero too.
- **Test:** `TestTimeZoneWithAnOffsetFromUTCIsRefused`.
