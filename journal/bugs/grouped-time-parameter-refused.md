# A group key with a timestamp parameter could not be compared

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `GROUP BY coalesce(ended, $1) HAVING coalesce(ended, $1) > ...` failed with "the field ended must be in GROUP BY".
- **Cause:** The [comparison as times](chosen-time-parameter-compared-as-text.md) converted the parameter inside the choice, which then differed from the group key.
- **Fix:** The comparison converts the result of the choice.
- **Left:** A key in which `least` or `greatest` has such a choice as an operand is still refused, because [its operands must be converted](nested-time-parameter-chosen-as-text.md). `test/knownbugs/query/grouped-greatest-time-parameter-refused.py` shows it.
- **Cost:** The parameter is parsed for each row that chooses it.
- **Test:** `TestGroupKeyWithTimeParameterComparesAsTime`.
