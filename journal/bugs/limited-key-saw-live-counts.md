# A key for one table saw the live counts of the others

- **Found by** an independent test of the web UI.
- **Symptom:** the Usage page showed the rates and totals of the whole tenant.
- **Cause:** `GET /v1/usage` filtered the limits by table, but its counters have no table.
- **Fix:** such a key gets zeros and `usage_withheld`, and the page omits the counts. Counters by table would have to reach the writers' counts of duplicates and the throttles, which apply to the tenant. The billable usage has the key's own tables.
- **Cost:** a program that reads throttles or rates needs a key without a limit on tables.
- **Test:** `TestBrowser/healthy/key_change/live_counts_of_another_table`.
