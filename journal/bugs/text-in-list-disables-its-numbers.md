# `(payload ->> 'code') IN (500, 'timeout')` did not match 500

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The numbers matched nothing. Nor did `IN (500, NULL)`, or extracted text beside a numeric field or expression, or from a subquery in `IN` (found by a model tester of the clients).
- **Cause:** The text was converted once, and only if every other operand was a numeric constant.
- **Fix:** The list is split by kind. Beside an operand that is not constant, the text is read as a number, a boolean or a time in each row in
  which that operand is no string. That reads both sides of a join, so a join hashes the converted values and then tests the condition.
- **Cost:** The text is extracted once for each kind in the list.
- **Test:** `TestExtractedTextTakesTheKindOfEachOperand`, `TestExtractedTextIsAJoinKey`, and templates of `TestResultsEqualDuckDB`.
