# A webhook's outage of a minute dropped firings

- **Found by:** A review of the known limits. An independent model tester of tenants' features reproduced it.
- **Symptom:** 547 of 750 firings arrived. A deleted rule also gave up after an hour.
- **Cause:** A state beyond 224 KiB lost its oldest instances, although the events were still stored.
- **Fix:** A rule whose result does not fit waits for deliveries, and then catches up: 750 of 750 arrived. What must still be dropped fires the health alert. A deleted rule tries for 24 hours.
- **Cost:** The rule is `no_data` while it waits. A deleted rule's state can stay for a day.
- **Test:** `TestFullStateWaitsForItsDestinationAndDropsNothing`, `TestDestinationThatRefusesEveryResolutionDoesNotStopTheRule`, `TestDeletedRuleDeliversItsNotificationsAfterAnOutageOfHours`.
