# A UI filter changed every reader of a WITH item

- **Found by:** A model review of the UI's filters.
- **Symptom:** In `SELECT count(*) FROM r WHERE ms > (SELECT avg(ms) FROM r)`, the filter also changed the average. In a self-join, it restricted both sides.
- **Cause:** The condition went inside the item, unless the reader was a `SELECT *` with the subquery in its own clauses.
- **Attempt:** An item that returned whole events to several readers counted as a table. An independent model tester of the clients showed that only a ratio's numerator was then filtered: 5% for 50%. That is worse, so it was undone.
- **Fix:** If a subquery in an expression reads the filtered item, the filter moves to the outermost `SELECT`, provided that it reads only that
  item's whole events. Otherwise the UI refuses with a message, as it does if the subquery is in the select list and may be a denominator.
  An item that only sources of `FROM` share, as in a ratio or a self-join, is still filtered for all of them.
- **Test:** "a filter narrows the events that the result shows" and "a filter that would change a subquery of an expression is refused" in `web/test`.
