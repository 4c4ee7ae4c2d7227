# An edit resolved a running incident

- **Found by:** An independent model tester of tenants' features.
- **Symptom:** Raising `every` or `delay` sent `resolved` while the errors continued. An edit during an outage also discarded the missed windows.
- **Cause:** A changed rule started at the last due window of its new schedule, wherever the old one had been.
- **Fix:** The state has the end of the last window that is done. A changed rule starts there, or at its first window that was still due.
- **Cost:** After a raise of `delay`, the rule is `no_data` until that window is due again. Its instances keep firing.
- **Test:** `TestEditDoesNotResolveARunningIncident`, `TestSimulatedRule`.
