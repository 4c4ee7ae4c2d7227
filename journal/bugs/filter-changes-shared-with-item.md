# A UI filter changed every reader of a WITH item

- **Found by:** A model review of the UI's filters.
- **Symptom:** In `SELECT count(*) FROM r WHERE ms > (SELECT avg(ms) FROM r)`, the filter also changed the average. In a self-join, it restricted both sides.
- **Cause:** The condition went inside the item, unless the reader was a `SELECT *` with the subquery in its own clauses.
- **Fix:** An item that returns whole events to several readers counts as a table. One that selects columns is still filtered inside, since its readers may lack the field.
- **Test:** "a filter narrows the events that the result shows" in `web/test`.
