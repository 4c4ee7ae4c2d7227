# `sku4411` did not find `[{"sku4411":2}]`

- **Found by:** An independent model tester of search.
- **Symptom:** The event was missing, with no warning if another one matched.
- **Cause:** Only the values in an array were searched.
- **Fix:** Words match member names in arrays too. No filter hides such a match: those of version 2 hold the tokens of an array's whole
  JSON text and of each unescaped string in it, names included, and those of version 1 are not probed for words.
- **Test:** `TestSearchFindsNamesInArraysAsWholeTokens`, and `retries` in `TestSearchFindsWhatAnEventShows`, also on a stored file of version 1.
