# A choice with arithmetic dropped strings that spell a time

- **Found by:** An independent model tester of the SQL compiler, as a regression of the [fix for passed parameters](passed-time-parameter-compared-as-text.md).
- **Symptom:** `coalesce(release, build + 1) != 'dev'` was NULL for the release `2027-01-05`.
- **Cause:** The strings of the choice were read as times whatever the other operand was.
- **Fix:** They are read as times only if two operands may hold a time, and one has time arithmetic or is a field or a time literal.
- **Test:** `TestChoiceWithArithmeticComparesWithOtherStringsAsText`.
