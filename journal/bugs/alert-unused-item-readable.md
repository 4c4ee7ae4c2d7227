# A limited key could read a rule that named another table

- **Found by:** An earlier audit of the promises. It was a known issue.
- **Symptom:** The key could read the SQL if that table was only in an unused item of `WITH`.
- **Cause:** Access was checked against the tables of the compiled plan.
- **Fix:** It is also checked against the statement's text, as for dashboards.
- **Cost:** A limited key's listing parses each rule.
- **Test:** `TestAlerts/tables`.
