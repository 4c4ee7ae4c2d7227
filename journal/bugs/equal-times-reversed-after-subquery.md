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
- **Redesign:** Those fixes traced one direction for each stage, and failed once a window, a second `LIMIT` or a join had mixed the operands of a union.
  Each row now carries its own tie ranks: the stage of its scan with the receipt time, and the tie index. A stage outputs them only if a later one sorts by that `_time`.
  The reversal of stages, the second evaluation of filters and the refusal are gone. Withdrawing the promise after a subquery was rejected, since the ranks need less code than the tracing did.
- **Cost:** With 200,000 events on three cores, in three alternating runs, a window under `ORDER BY _time` went from 181-191 ms to 216-234 ms. A join under
  `ORDER BY _time` took 401-428 ms before and 393-527 ms after, on a busy machine.
- **Changed:** `ORDER BY _time DESC` over a `UNION ALL` returns equal times of the last operand first, which is the exact reverse of the ascending order.
  By the `_time` of a join's right side, the order of the request now precedes the order of the left side.
  The ranks are part of a sort key, so an older cursor of such a statement is refused. It would have repeated the rows with its time.
- **Test:** `TestEqualTimesKeepTheirOrderThroughStages`, `TestEqualTimesKeepTheirOrderThroughMergesAndPages`.
