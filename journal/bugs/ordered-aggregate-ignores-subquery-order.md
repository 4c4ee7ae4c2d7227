# Ordered aggregates over a subquery sorted by value

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `first(state)` of a sorted subquery was the smallest state.
- **Cause:** The input of every aggregation was reduced to distinct rows with counts.
- **Fix:** That is skipped if an aggregate depends on the order of rows.
- **Cost:** Such a subquery passes all its rows, so the limit of 5 million applies to them.
- **Test:** `TestOrderedAggregatesFollowSubqueryOrder`.
