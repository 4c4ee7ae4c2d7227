# A timestamp lost its time of day beside an expression that only may be a date

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `coalesce(ended_at, current_date) > '2027-01-08 12:00:00'` compared with midnight, and so did `_time::DATE < (SELECT max(ended_at) ...)`.
- **Cause:** The fix of date-with-offset-selects-other-day.md truncated every string constant if one operand was a date and the others had no known type.
- **Fix:** A date beside a field or an untyped subquery result, and a date plus a possible interval, have the type `DateOrLocalTime`, which truncates nothing.
- **Second fix:** Of 12 statements with a date plus a computed interval, one still truncated: `lag` of a field with an interval as its default. That is now typed as an interval.
- **Test:** `TestOnlyLiteralBesideCertainDateIsTruncated`.
