# A write with an unknown outcome stopped a rule for good

- **Found by:** An independent model tester of tenants' features.
- **Symptom:** After a metastore outage of 30 s between two deletions, one of 40 rules stayed in `no_data`, and the deletions stayed at `alerts`.
- **Cause:** The write was applied, but the runner kept its older state. The metastore refuses a state whose labels are older than both the stored ones and a deletion, and the runner repeated that write forever.
- **Fix:** After any failed write, the state is read again, and the marks of deliveries since the last write are applied to it.
- **Cost:** One read for each failed write.
- **Test:** `TestStateIsReadAgainAfterAWriteWithAnUnknownOutcome`, `TestSimulatedRule`.
