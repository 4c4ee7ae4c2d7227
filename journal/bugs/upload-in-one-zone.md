# An upload could succeed with all copies in one zone

- **Found by** the [audit of promises](../promise-audit.md), finding 41.
- **Symptom:** until the next listing, about 20 s later, the loss of that zone would lose committed events.
- **Cause:** the copy in a second zone skipped stores that had failed recently, even if they had recovered, and ignored its own failure.
- **Fix:** an upload fails without a second zone, if any endpoint is in one. The records stay in the queue. The first fix did so only with three known zones. The zone of a store that has not answered now comes from the record `store-zones`.
- **Cost:** commits and the change log stop while only one zone's stores answer, until the other endpoints are removed. `check-stop` refuses the only store of a second zone.
- **Test:** `TestPutNeverLeavesAllCopiesInOneOfThreeZones`, `TestPutNeedsASecondZoneIfOneExists`.
