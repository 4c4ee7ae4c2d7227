# A replica of a replaced Alertmanager kept firing

- **Found by:** An independent test of alerts.
- **Symptom:** After a change of the destination, one of two replicas behind one URL got no resolution.
- **Cause:** A replaced destination was forgotten at its first 2xx.
- **Fix:** A replaced Alertmanager gets the resolution for five minutes, on the schedule of the current one, also across a move.
- **Cost:** About 22 more requests for each such resolution. The repetitions of a resolution that was first sent before the change still end with the change.
- **Test:** `TestReplacedAlertmanagerGetsItsResolutionForFiveMinutes`.
