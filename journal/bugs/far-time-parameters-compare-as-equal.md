# Two timestamp parameters outside the range of times compare as equal

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `coalesce(ended, $1) > $2` is false for a row without `ended` if both parameters are in the year 9999, whichever is later.
- **Cause:** Probably the [comparison as times](chosen-time-parameter-compared-as-text.md), which clamps both to the latest time. Before it, they were compared as text.
- **Fix:** Open; none was tried. Undoing that change would compare ordinary times as text again, which is worse.
- **Test:** `test/knownbugs/query/far-time-parameters-compare-as-equal.py`.
