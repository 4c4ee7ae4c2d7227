# Two timestamp parameters outside the range of times compare as equal

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `coalesce(ended, $1) > $2` is false for a row without `ended` if both parameters are in the year 9999, whichever is later.
- **Cause:** The [comparison as times](chosen-time-parameter-compared-as-text.md) clamped both to the latest time. So did `expires < $1` with a stored string of that year.
- **Fix:** Such a parameter is compared by its [sort key](passed-time-parameter-compared-as-text.md), which is text and has no range.
- **Left:** Beside a typed time, and as a direct operand of `least` or `greatest`, it is the nearest end of the range, as documented for a literal.
- **Replaced:** Such a parameter now [is the literal of its type](../expression-types.md), so it has the documented limit of times outside the range again.
- **Test:** `TestTimeParameterOutsideTheRangeIsABound`.
