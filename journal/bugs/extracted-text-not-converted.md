# `code = (SELECT payload ->> 'code' ...)` did not match the number 500

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** Nothing matched, and `nullif(payload ->> 'code', code)` was not NULL. In an `IN` list with a timestamp, a literal was compared as text.
- **Cause:** A subquery's result became a plain string constant, and only comparison operators converted text in each row. A list was split even if it had a time.
- **Fix:** The constant keeps a mark, `nullif` becomes a `CASE` if it needs a conversion, and a list with a time stays whole.
- **Cost:** A comparison with such a subquery skips no data if its text is a number, a boolean or a time.
- **Still open:** A JSON number from `line_field` does not equal a string. No fix was tried.
- **Test:** `TestNumberEqualsExtractedTextOfScalarSubquery`, `TestExtractedTextTakesTheKindOfEachOperand`, `TestInListWithATimeComparesTimes`.
