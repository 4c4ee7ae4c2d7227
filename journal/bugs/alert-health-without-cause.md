# The health alert fired for a rule that was not late

- **Found by:** An independent test of alerts.
- **Symptom:** It fired after `delay` was lowered by over 5 minutes, and for a daily rule after an outage in which no window was due. One that was delivered after the catch-up stayed until the next run. No release had this.
- **Cause:** Lateness counted from the time at which the rule resumes, which can precede the edit, or belong to a window that is done. Only a result resolved the alert.
- **Fix:** Lateness counts from when a window that is not done became due, under the version of that time. Each change of the state, including a delivery, resolves the alert of a rule that has recovered.
- **Cost:** A move within seconds of such an edit can still fire it, since the stored progress has only the time to resume from.
- **Test:** `TestLoweredDelayFiresNoHealthAlert`, `TestOutageWithoutADueWindowFiresNoHealthAlert`, `TestHealthAlertResolvesAfterItsDeliveryWithoutAnotherRun`.
