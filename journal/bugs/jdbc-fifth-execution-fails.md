# JDBC's `getObject` fails from the fifth execution of a statement with a `Timestamp`

- **Found by:** An independent model tester of the clients.
- **Symptom:** The fifth and later executions on one connection fail with 42601 in `getObject`. `getString` works.
- **Cause:** JDBC then prepares the statement on the server and, as the parameter has no type, describes it. The columns get the pseudo-type `any`, which
  JDBC apparently looks up in the system catalogs.
- **Fix:** Open; none was tried. Answering the lookup with `text` would turn a `Long` into a `String` at the fifth execution, and the real types are
  known only once the statement has run. Describing the columns as `text` does the same, and pgx would no longer parse them into numbers.
  `prepareThreshold=0` avoids it.
- **Test:** `test/knownbugs/query/jdbc-fifth-execution-fails.py`, which sends such messages without a JDK and checks the described type.
