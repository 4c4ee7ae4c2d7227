# A silence discarded an earlier incident, and let a delayed one through

- **Found by:** An independent test of alerts.
- **Symptom:** An undelivered incident that had ended before a silence began was never sent. With a `delay`, one that lay wholly within a silence was sent.
- **Cause:** A silence in force covered every instance. An ended one was extended by due times, which include the delay, while an instance has ends of windows.
- **Fix:** A silence does not cover an instance that ended before its start. It is extended, and kept, until the rule's windows have passed its end.
- **Cost:** A silence no longer stops a backlog of ended incidents. An undelivered incident that began before a silence and ends within it is still not sent: otherwise extending a silence would page.
- **Test:** `TestSilenceKeepsAnUndeliveredIncidentThatEndedBeforeIt`, `TestDelayedRuleKeepsAnIncidentWithinASilenceSilent`.
