# Two aggregates of times were wrong

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** `approx_quantile(_time, 0.5)` was 67 days after the last event. `avg(epoch_ms(n))` was NULL, also as a window.
- **Cause:** The 1% applied to the Unix time. `epoch_ms` of a field is a time or a number, and numeric aggregates skipped the times.
- **Fix:** The quantile of times is exact. A numeric aggregate that meets a time fails, and names the cast.
- **Cost:** The quantile keeps every value, within the query's memory limit.
- **Test:** `TestApproximateQuantileOfTimesIsOneOfThem`, `TestNumericAggregateOfComputedTimesFails`.
