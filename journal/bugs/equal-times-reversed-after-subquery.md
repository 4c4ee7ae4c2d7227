# Equal times were reversed after a subquery, a union or a join

- **Found by:** An independent model tester of the clients.
- **Symptom:** `ORDER BY _time` printed a stack trace backwards, and `DISTINCT ON (pod) ... ORDER BY pod, _time DESC` chose the oldest state.
- **Cause:** Ties followed the ascending row numbers of an input that is newest first. A window took the direction of its first key.
- **Fix:** A sort key is traced to the `_time` of its scan, which is sorted in the same direction. If a `LIMIT`, an `ORDER BY` or a window
  fixes that order, the row numbers descended instead. Windows and ordered aggregates use the same trace.
- **Second fix:** `arg_min` and `arg_max` broke ties by their argument, and now compare the order columns or the row number first.
  Descending row numbers also reversed the elements of `unnest`, so they are gone: an input reverses the one stage, or the rows after its windows.
- **Cost:** `arg_min` and `arg_max` by `_time` read the two order columns. Over a union or `unnest`, equal rows are no longer merged before the limit of 5 million.
- **Third fix:** Aggregates and windows have one order of rows for all operands of a `UNION ALL`. Operands in opposite directions are now read in one.
  That would change `string_agg` or `row_number() OVER ()` beside them, so such a statement is refused until that call has an `ORDER BY`.
- **Fourth fix:** A reversal would change the rows of a union that has a `LIMIT` or `OFFSET` of its own. Its input now applies the filter and the limit first,
  and reverses what is left of each operand. The filter is then evaluated twice.
- **Still open:** Such a union behind a window function, two limits, or a limit after a join or another sort key. The operands are no longer separate there, so each row would have
  to carry its operand's direction. A refusal was rejected, because these statements are right whenever the times differ.
- **Test:** `TestEqualTimesKeepTheirOrderThroughStages`, `TestEqualTimesKeepTheirOrderThroughMergesAndPages`.
- **Expected failure:** `test/knownbugs/query/equal-times-lose-order.py` shows what is still open.
