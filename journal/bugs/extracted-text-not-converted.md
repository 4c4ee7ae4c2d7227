# `code = (SELECT payload ->> 'code' ...)` did not match the number 500

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** Nothing matched, and `nullif(payload ->> 'code', code)` was not NULL. In an `IN` list with a timestamp, a literal was compared as text.
- **Cause:** A subquery's result became a plain string constant, and only comparison operators converted text in each row. A list was split even if it had a time.
- **Fix:** The constant keeps a mark, `nullif` becomes a `CASE` if it needs a conversion, and a list with a time stays whole.
- **Cost:** A comparison with such a subquery skips no data if its text is a number, a boolean or a time.
- **Second fix:** A JSON number or boolean from `line_field` did not equal a string. It now becomes text beside a string, in lists, joins and
  subquery results too. Between two extracted values, the string is read as a scalar, so that the comparison is symmetric.
- **Test:** `TestNumberEqualsExtractedTextOfScalarSubquery`, `TestExtractedTextTakesTheKindOfEachOperand`, `TestInListWithATimeComparesTimes`,
  `TestJSONScalarOfLineEqualsItsText`, `TestJSONNumberOfLineEqualsItsTextAfterAStage`.
