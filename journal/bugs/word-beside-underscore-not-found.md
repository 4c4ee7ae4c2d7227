# `timeout` does not find `connect_timeout`: a change that was undone

- **Found by:** An independent model tester of search. It is the specified behaviour: `_` is a token character, and a part of a token needs `*part*`.
- **Attempt:** `_` separated tokens, as `-` does. That needed segment format version 3, and older filters then served only exact text without `_`.
- **Why it was undone:** It broke the promise that a search matches whole tokens. A saved `search('error')` matched `error_count=0`, and `-timeout`
  excluded more events. An independent model tester showed that `email:doe@example.com` matched `john_doe@example.com`.
  The attempt had to change an expectation in `test/promises`, which should have stopped it.
- **Cost:** Version 3 was never released, and its files are refused.
- **Test:** `TestSearchFindsNamesInArraysAsWholeTokens`, `TestSQLDifferencesAndSearch`.
