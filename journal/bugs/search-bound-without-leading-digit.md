# A search read `.5` as text

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `r:>.5` matched nothing.
- **Cause:** The pattern for numbers required a digit before the point.
- **Fix:** The digit is optional, and a bound may have any decimal spelling.
- **Test:** `TestSearchNegatesInsideFieldGroup`. `TestSearchPatternFoldsFinalSigma` covers the same tester's `*οδος*`, which an earlier change had fixed.
