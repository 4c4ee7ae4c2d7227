# A group key with a timestamp parameter could not be compared

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `GROUP BY coalesce(ended, $1) HAVING coalesce(ended, $1) > ...` failed with "the field ended must be in GROUP BY".
- **Cause:** The [comparison as times](chosen-time-parameter-compared-as-text.md) converted the parameter inside the choice, which then differed from the group key.
- **Fix:** The comparison converts the result of the choice.
- **Second fix:** A key in which `least` or `greatest` had such a choice as an operand was still refused. Those functions now [order by time](passed-time-parameter-compared-as-text.md) wherever they are bound, so the key and its use are equal.
- **Cost:** The parameter is parsed for each row that chooses it.
- **Test:** `TestGroupKeyWithTimeParameterComparesAsTime`, `TestPassedTimeParameterComparesAsTime`.
