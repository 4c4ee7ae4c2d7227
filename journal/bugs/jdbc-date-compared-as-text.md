# A `java.sql.Date` was compared with stored dates as text

- **Found by:** An independent model tester of the clients.
- **Symptom:** `due = ?` missed its day, and `_time >= ?` was refused.
- **Cause:** JDBC sends `2027-01-05 +00` with no type, and that form was a string.
- **Fix:** It is read like a parameter of the declared type `date`.
- **Cost:** A string of exactly that form can no longer be passed as a parameter.
- **Test:** `TestDateParameterWithOffsetIsADate`.
