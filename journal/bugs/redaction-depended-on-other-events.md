# A redact rule renamed fields of events that it did not select

- **Found by** an independent test of what tenants administer, and a review of the design.
- **Symptom:** with `search: service:payments` and the pattern `\d{2,}`, events of `cart` in the same request got `latency_p[redacted]` for `latency_p99`. The suffix `_2` of a redacted name also depended on the other events, so a regrouped retry got other names.
- **Cause:** names were redacted for a whole column if any of its rows was selected, and made unique among the columns of the request.
- **Fix:** names are assigned for each selected event, in the order of its original names, and the columns are split and merged to fit. The copies of shared text that this can cause count against the limit after flattening.
- **Cost:** a request in which a name changes sorts the values of those columns. Not measured.
- **Test:** `TestRedactionRenamesOnlyInSelectedEvents`, and `TestRulesOnABatchEqualRulesOnEachEvent`, which has random rules and every kind of column.
