# `level:>=error2` matched `info`

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The bound matched `info` and `panic`, but not `ERROR2`.
- **Cause:** A spelling with a digit is no name of a level, so it was compared as text.
- **Fix:** Such a bound is refused, since the table of levels has no order inside one level.
- **Test:** `TestLevelBoundWithDigitIsRefused`.
