# A `java.sql.Date` was compared with stored dates as text

- **Found by:** An independent model tester of the clients.
- **Symptom:** `due = ?` missed its day, and `_time >= ?` was refused.
- **Cause:** JDBC sends `2027-01-05 +00` with no type, and that form was a string.
- **Fix:** It is read like a parameter of the declared type `date`.
- **Regression:** An independent model tester of the SQL compiler found that it was a date also if declared or cast as text, so that `search($1)` failed, and that `$1::TIMESTAMPTZ` ignored the offset.
  The date now keeps its text for casts, string functions and `search`, and a declared string type is never a date.
- **Cost:** A string of exactly that form needs a declared type or `$1::TEXT` in a comparison.
- **Test:** `TestDateParameterWithOffsetIsADate`, `TestDateParameterWithOffsetKeepsItsText`.
