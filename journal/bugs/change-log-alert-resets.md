# `ZorvaneChangeLogStalled` reset while the object stores hung

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** With all stores paused, the alert fell from pending to inactive, and had not fired after 8.5 minutes in one run.
- **Cause:** A hanging flush fails only after a minute, and the rule required a failure in every minute.
- **Fix:** The window is two minutes. With the stores paused, a real Prometheus then fired it after 6.25 minutes, with no reset.
- **Cost:** Failures that last about three minutes fire it, instead of four, and it resolves a minute later.
- **Test:** `deploy/prometheus/alerts_test.yaml`.
