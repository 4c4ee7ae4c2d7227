# A timestamp parameter that an expression passed on was compared as text

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** With noon as `$1`, `FROM logs, (SELECT $1 AS since) WHERE ended > since` matched the whole day. So did an aggregate of the parameter,
  and `IN` missed it behind `coalesce`. `ORDER BY coalesce(ended, $1)` and `max` of that sorted it before every time of its day.
  A second tester showed that `date_diff` got the wrong result of `greatest(coalesce(ended, $1), started)`.
- **Cause:** Each comparison searched its own operands for the parameter, so every other path lost it.
- **Fix:** An expression has a mark if it may return the parameter, which follows choices, aggregates, windows, group keys, columns and subqueries.
  Comparisons and sorts use a sort key for a marked value and for what it is compared with: a string that holds a time is respelled in UTC with a fixed width.
  The operand itself is not rewritten, so it still equals its group key, and results keep their spelling.
- **Check:** About 10,000 random statements were compared with their form with `$1::TIMESTAMPTZ`. 800 differed before, and 35 afterwards. Each of those
  has `nullif(stored, $1)`, which never returns the parameter, so that stored strings are ordered as text.
- **Also found:** `coalesce(ended, started + INTERVAL 1 HOUR)` was NULL in a comparison with a literal or with other arithmetic wherever it chose the string.
  Its strings are now read as times there.
- **Cost:** A marked operand is parsed and formatted for each distinct value. A comparison of two arithmetic values takes one more call if one is a choice, a column or a group key.
- **Replaced:** The value is now [converted where it is bound](../expression-types.md), and no consumer converts it.
- **Test:** `TestPassedTimeParameterComparesAsTime`, `TestChosenTimeParameterSortsAsTime`, `TestChoiceOfStoredAndComputedTimesComparesAsTime`.
