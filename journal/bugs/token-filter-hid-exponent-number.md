# A search for a number depended on caches and compaction

- **Found by** an independent test of the read path. A property test then found the other spellings.
- **Symptom:** `bytes:12345678.5` found the line `{"bytes":1.23456785E7}` only until its file had a token filter.
- **Cause:** the matcher compares a parsed value, but a filter has the tokens of the line as written. They also differ for `5e1`, for a number that is equal only after rounding, for `\u0065rror`, and for a fourth level of escapes.
- **Fix:** a term with a fraction or an exponent requires only the tokens of the field's name in a line, so it finds every spelling. For a whole number or a word, that would make every lookup of an ID in JSON lines a scan. So in [version 2 of searches](../search-versions.md), those match only if the line has their tokens.
- **Cost:** a search for a fraction inside lines skips fewer files. `bytes:12345678` does not find `1.2345678E7` in a line, as before; `bytes:12345678.0` does.
- **Test:** `TestSearchFindsANumberThatALineSpellsWithAnExponent`, and `TestNoFilterHidesWhatTheMatcherAccepts`, which compares a scan without indexes with the filters of fresh and compacted files, cached filters and the token index.
