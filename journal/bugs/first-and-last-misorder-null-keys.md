# `first`, `last` and `any_value` with `ORDER BY` returned the wrong row

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `first(name ORDER BY duration_ms)` returned the event without a duration, if that was read first.
- **Cause:** These aggregates take the extreme of a binary string, and reject most rows by its sort prefix. The prefix added 1 to each byte, so 0xFF
  wrapped to 0. The key of NULL consists of that byte, and the keys of numbers and of descending strings can contain it.
- **Fix:** Sort keys and their prefixes escape 0xFE and 0xFF, so both have the order of `Compare` for any bytes. Those of valid UTF-8, which every stored string is,
  are unchanged, and so are cursors.
- **Cost:** One more test for each 8 bytes of a string in a sort key.
- **Test:** `TestOrderedAggregateSelectsByEveryByteOfItsKey`, `TestSortKeyOrderEqualsCompare`.
