# A subquery's column lost its type, or was no group key

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** A time after a NULL in `UNION` matched no string. `GROUP BY ALL` skipped a constant column.
- **Cause:** The type came from the first operand, and a merged column looked like a literal.
- **Fix:** The type comes from all operands. A constant that comes from a column is a key.
- **Test:** `TestTypesPassThroughStages`, `TestNamesInJoinsAndSubqueriesEqualDuckDB`.
