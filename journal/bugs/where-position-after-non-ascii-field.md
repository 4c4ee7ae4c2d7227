# An error in `where` lost its position after a non-ASCII field

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `/v1/fields/values` with a non-ASCII `field` gave no `position`, or a wrong one.
- **Cause:** An offset in bytes was subtracted from a position in characters.
- **Fix:** Both are in characters.
- **Test:** The request errors in `internal/gateway/queryapi/query_test.go`.
