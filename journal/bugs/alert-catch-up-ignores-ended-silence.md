# A catch-up paged for an incident within a silence

- **Found by:** An independent model tester who checked recorded histories.
- **Symptom:** With the query workers down until just after a silence's end, the webhook got an incident that lay wholly within it.
- **Cause:** A silence was compared only with the time of the delivery, and was deleted a minute after its end.
- **Fix:** It also covers an instance that began and ended within it, and one that began within it until the rule has reached its end. It is kept until the rules have passed that, for at most 24 hours.
- **Cost:** While a rule has no result, an instance that fired within a silence is not sent at its end. The health alert is.
- **Test:** `TestCatchUpKeepsAnIncidentWithinAnEndedSilenceSilent`.
