# `v:12e-345` matched the number 0

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** A search for such an ID also returned every event with 0 in that field, and `v:<1` matched the ID.
- **Cause:** A regression of the fix that [admitted exponents of three digits](extreme-float-parameter-matches-nothing.md). The number underflowed to 0.
- **Fix:** Text with such an exponent is a number only if that is finite and not 0.
- **Test:** `TestSearchReadsAnExponentOutsideTheFloatRangeAsText`.
