# `app=cart` matched `cart-api`

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** It also matched events whose `app` was something else.
- **Cause:** The text of the term matched as a phrase in every event.
- **Fix:** The text counts only if the event lacks the field, and the line has no such pair with an identifier.
- **Test:** `TestSearchPairWithEqualsSignMatchesWholeValue`.
