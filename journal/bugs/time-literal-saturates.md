# `year(max(coalesce(ended, TIMESTAMP '9999-12-31')))` was 2262

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** A time outside the range counted as its nearest end in aggregates, `least`, `greatest` and subqueries, and in any value that was derived from it and then compared.
- **Cause:** A static mark refused only result columns, and was lost on those paths.
- **Fix:** The mark now means that a value may be an end of the range, and passes through aggregates, windows and stages. Arithmetic, truncation and
  zones leave an end unchanged, so a check in each row recognizes it where it is returned or converted. A static refusal was
  rejected, because `min(coalesce(ended, TIMESTAMP '9999-12-31'))` is usually right.
- **Cost:** One more call in each row for a marked value, which includes a time plus an interval. `epoch` of such a literal [failed in a bound too](epoch-of-far-literal-fails.md).
  Two different times beyond one end still compare equal.
- **Test:** `TestTimeOutsideTheRangeFailsWhereItsValueIsUsed`, `TestTimeOutsideTheRangeFailsAfterAStage`.
