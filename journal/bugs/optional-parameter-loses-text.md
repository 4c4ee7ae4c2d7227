# An optional parameter matched no string that spells a number

- **Found by:** An independent model tester of the clients.
- **Symptom:** `user_id = coalesce(nullif($1, ''), user_id)` with `123` missed `"123"`, and `length($1)` was NULL.
- **Cause:** A choice among constants was folded to the parameter's number, without its text.
- **Fix:** The folded choice keeps both readings, `nullif` of a parameter is such a choice, and `length` takes the text.
- **Test:** `TestOptionalParameterMatchesItsTextAndItsNumber`.
