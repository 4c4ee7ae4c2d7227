# `skew:(-5ms OR -3ms)` matched every event

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The minus signs negated the terms.
- **Cause:** The pattern of a signed value did not allow a unit or a colon.
- **Fix:** In a field's group, the minus of a quantity or a UTC offset is a sign.
- **Test:** `TestSeveralSearchTermsKeepTheirMeaning`.
