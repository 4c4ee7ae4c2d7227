# JDBC's `getObject` fails from the fifth execution of a statement with a `Timestamp`

- **Found by:** An independent model tester of the clients.
- **Symptom:** The fifth and later executions on one connection fail with 42601 in `getObject`. `getString` works.
- **Cause:** JDBC then prepares the statement on the server and, as the parameter has no type, describes it. The columns get the pseudo-type `any`, which
  JDBC apparently looks up in the system catalogs.
- **Fix:** A description has [the types of the plan, or of the last portal with that text](../expression-types.md#types-before-execution).
  JDBC's two lookups in `pg_type` are answered too, which an `interval` column needs.
- **Test:** `TestDescribedStatementHasTheTypesOfItsLastPortal`, `TestKindsOfOutputsAreKnownWithoutData`, and JDBC itself in `TestPostgresClients`.
