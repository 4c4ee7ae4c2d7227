# A UI filter changed every reader of a WITH item

- **Found by:** A model review of the UI's filters.
- **Symptom:** In `SELECT count(*) FROM r WHERE ms > (SELECT avg(ms) FROM r)`, the filter also changed the average. In a self-join, it restricted both sides.
- **Cause:** The condition went inside the item, unless the reader was a `SELECT *` with the subquery in its own clauses.
- **Attempt:** An item that returned whole events to several readers counted as a table. An independent model tester of the clients showed that only a ratio's numerator was then filtered: 5% for 50%. That is worse, so it was undone.
- **Test:** The expected failure `filter-changes-shared-with-item.py`. "a filter narrows the events that the result shows" in `web/test` has the ratio.
