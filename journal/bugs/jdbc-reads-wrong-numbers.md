# A reused JDBC statement returned wrong numbers

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** From the sixth execution, 12.5 was read as 4623226492472524800 if earlier results were integers.
- **Cause:** The data decides a column's type at each execution, but the driver describes only the first portal of a statement and keeps its types.
- **Fix:** A statement remembers the types of its last described portal. An undescribed portal with other types fails before its first row, with the SQLSTATE and routine on which
  JDBC prepares again. JDBC 42.5.5 then returned the right values, with and without autocommit.
- **Cost:** An execution whose types changed runs twice.
- **Test:** `TestUndescribedPortalKeepsTheLastDescribedTypesOrFails`.
