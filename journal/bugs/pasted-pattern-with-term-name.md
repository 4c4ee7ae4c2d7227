# A pasted pattern with `_pattern:` in its text found nothing

- **Found by** an independent test of the web UI.
- **Symptom:** `bad file_pattern: <*> given` found no event.
- **Cause:** any occurrence of `_pattern:` or `_pattern.` made the search ordinary terms.
- **Fix:** in [version 2 of searches](../search-versions.md), only a whole term with a value does, and beside plain words the search matches in both ways.
- **Test:** `TestPastedPatternMayHaveTheNameOfThePatternTerm`.
