# `timeout` did not find `connect_timeout`, nor `sku4411` find `[{"sku4411":2}]`

- **Found by:** An independent model tester of search.
- **Symptom:** The event was missing, with no warning if another one matched.
- **Cause:** `_` was a token character, and only the values in an array were searched.
- **Fix:** `_` separates tokens, as `-` does, and words match member names in arrays. Three things still take a name with `_` whole:
  `has_token`, a field's value (`app:cart` is not `cart_api`), and syntax that is matched as text (`id=7` is not in `user_id=7`).
  A part of a word, such as `Timeout` in `SocketTimeoutException`, still needs `*`.
- **Not chosen:** Filters with both the name and its parts would hold two hashes for each ID such as `req_8f3a91`.
- **Cost:** Segments have format version 3. The filters of versions 1 and 2 serve only exact ASCII text without `_`, until a merge
  encodes the file again. A filter excludes `order_17` only if it lacks `order` or `17`. The time was not measured.
- **Test:** `TestSearchFindsWordsBesideUnderscoresAndNamesInArrays`, also on a stored file of version 2 and on its merge.
