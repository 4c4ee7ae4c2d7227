# A deletion stripped the labels of undelivered alerts, or waited for a failing rule forever

- **Found by:** A review of the known limits. An independent model tester of tenants' features reproduced it.
- **Symptom:** After any deletion, an undelivered alert arrived without labels and under a new key. A firing of a rule in `error` kept deleted labels without a limit, and the deletion of a suspended tenant never became `erased`.
- **Cause:** Erasure had four cases that depended on the delivery state, skipped active instances, and ran only after an evaluation.
- **Fix:** An instance from before a deletion stays unchanged until it is refreshed or delivered, or `--alert-erasure-timeout` has passed. It is then dropped, which fires the health alert. That check runs every 10 s, apart from evaluations.
- **Cost:** Deleted labels can be sent for up to an hour after the deletion's reply, though never after `erased`.
- **Test:** `TestUndeliveredLabelsOutlastADeletionUntilItsTimeout`, `TestRuleWithoutResultsForgetsDeletedLabels`, `TestSimulatedRule`.
