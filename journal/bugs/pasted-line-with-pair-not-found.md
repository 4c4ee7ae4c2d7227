# A pasted line with `name=value` did not find its event

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** It happened if the event also had a field with that name.
- **Cause:** An earlier fix removed the text alternative of a pair, so that `app=cart` does not match `cart-api`.
- **Fix:** Among other terms, a pair also matches the whole search as a phrase whose last value is whole. A delimited pair inside a quoted value matches too. Compiling the phrase for each of 280 pairs passed the limit of compilation, so above 32 each pair matches its own text.
- **Cost:** Such a search also reads the fields whose filters have all of its tokens.
- **Test:** `TestPastedLineFindsItsEventAlsoWithFilters`, `TestSeveralSearchTermsKeepTheirMeaning`.
