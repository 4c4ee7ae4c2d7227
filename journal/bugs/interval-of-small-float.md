# Small intervals failed or compared as equal

- **Found by:** An independent model tester of the query engine.
- **Symptom:** `INTERVAL (x) SECOND` failed for 0.00005. Intervals that differed by nanoseconds were equal.
- **Cause:** The amount was formatted with an exponent, which the interval parser does not take. Comparisons used microseconds.
- **Fix:** A function of its own converts the amount. Comparisons and sort keys include nanoseconds.
- **Test:** `TestIntervalsKeepSmallAmounts`.
