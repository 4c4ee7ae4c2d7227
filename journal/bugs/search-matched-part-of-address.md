# A deletion for one address removed other people's events

- **Found by** a test with inputs like those of public bug reports.
- **Symptom:** `email:ann@example.com` matched `jo.ann@example.com`, `mary-ann@example.com` and `ann@example.com.example`, so a deletion or a drop rule removed them. Dotted host names were alike.
- **Cause:** only values without `.` and `@` counted as names that must match whole. All others were searched for the term's tokens.
- **Fix:** such values match whole, and a term that is an address or a dotted name does not match inside a longer one in any text. This is [version 2 of searches](../search-versions.md).
- **Cost:** `host:db` no longer finds `db.example.com`, nor `example.com` `www.example.com`, without a wildcard.
- **Test:** `TestSearchMatchesAnAddressOrADottedNameWhole`, `TestSearchDeletionAndDropRuleAgree`, and `TestSavedRedactRuleKeepsItsMeaningAndADropRuleFollowsQueries`.
