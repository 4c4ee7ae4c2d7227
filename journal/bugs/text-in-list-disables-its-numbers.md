# `(payload ->> 'code') IN (500, 'timeout')` did not match 500

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The numbers matched nothing. Nor did `IN (500, NULL)`, or extracted text beside a numeric field or expression, or from a subquery in `IN` (found by a model tester of the clients).
- **Cause:** The text was converted once, and only if every other operand was a numeric constant.
- **Fix:** First the binder split the list by kind, and converted the text in each row beside an operand that is not constant. The kernels now
  [read every string beside a number](../numeric-text.md), which replaced that.
- **Test:** `TestExtractedTextTakesTheKindOfEachOperand`, `TestExtractedTextIsAJoinKey`, and templates of `TestResultsEqualDuckDB`.
