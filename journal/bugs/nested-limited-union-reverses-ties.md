# A limited union inside a limited union reversed an operand that was in order

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `list(id ORDER BY _time DESC)` over `(a ASC UNION ALL b DESC LIMIT 100) UNION ALL c DESC LIMIT 100` reversed the equal times of `c`.
- **Cause:** A regression of the [fourth fix of equal times](equal-times-reversed-after-subquery.md). It reversed `c` but could not align the inner union,
  so the directions stayed mixed and the aggregate did not account for the reversal.
- **Fix:** A limited union reverses no operand if one of them has both directions. [Tie ranks](equal-times-reversed-after-subquery.md) have since replaced every reversal.
- **Test:** `TestEqualTimesKeepTheirOrderThroughStages`.
