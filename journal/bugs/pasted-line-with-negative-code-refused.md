# A pasted line with `ret=(-0x7780)` was refused

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The search failed as ambiguous.
- **Cause:** The parentheses were read as a field's group, in which a minus may be a sign or a negation.
- **Fix:** In a sentence, such a group after `=` or `: ` is matched as text, with a warning, unless it has a wildcard or an operator.
- **Test:** `TestPastedLineFindsItsEventAlsoWithFilters`.
