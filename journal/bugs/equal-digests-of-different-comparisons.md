# A query got the slices of another that compared with a literal

- **Found by** an independent model tester of derived state.
- **Symptom:** after `WHERE d != '-'`, the query `FROM (SELECT d, '-' AS k FROM logs) WHERE d != k` counted the numbers in `d` too, unlike with `no_cache`. Within one statement, two aggregates with those filters had one result.
- **Cause:** a literal string differs from a number that it does not spell, while the comparison with a column is NULL. The two calls had different kernels but one digest, which is the key of slices and of shared expressions.
- **Fix:** the digest of a call has the indexes of the constant arguments that its kernel treats as columns.
- **Test:** `TestLiteralAndConstantColumnShareNoPartialResult`.
