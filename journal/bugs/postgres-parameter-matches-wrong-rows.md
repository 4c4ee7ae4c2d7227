# Parameters selected other rows than the literal

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `version = $1` with `1.0` matched `"1"`, and `amount > $1` with `1.50` nothing.
- **Cause:** Equality compared normalized text, and only the canonical spelling of a number was one.
- **Fix:** A parameter keeps both its exact text and its number or boolean. Tests for equality use both, and other functions the one that they need. Declared type OIDs are still ignored.
- **Test:** `TestParametersMatchTheirTextAndTheirNumber`.
