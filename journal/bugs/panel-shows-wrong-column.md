# A panel showed the error count instead of the error rate

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** With `100 * errors / total` over two aliases of aggregates, a `stat` panel showed 2% for 25%.
- **Cause:** The UI took the column for a group key, because it followed names only into subqueries.
- **Fix:** It also follows earlier aliases and column lists. After an outer `GROUP BY`, an aggregate of a subquery is a key.
- **Second fix:** In `avg(ms) AS ms, floor(ms / 100)`, the key followed the alias and was drawn as a value. An item that `GROUP BY` lists now follows none,
  and with `GROUP BY ALL` a field in the aliased expression hides the alias.
- **Test:** "group keys and the bucket width are found through aliases and subqueries" in `web/test`.
