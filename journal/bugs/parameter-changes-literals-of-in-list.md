# A parameter changed what the literals of its `IN` list matched

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `(payload ->> 'amount') IN ($1, 5)` missed `5.0`.
- **Cause:** An untyped parameter disabled the numeric conversion for the whole list.
- **Fix:** The numeric literals are also tested in a call of their own, at the cost of one more comparison per row.
- **Test:** `TestParameterPreservesNumericLiteralsOfInList`.
