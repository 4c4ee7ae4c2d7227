# An upload could succeed with all copies in one zone

- **Found by** the [audit of promises](../promise-audit.md), finding 41.
- **Symptom:** until the next listing, about 20 s later, the loss of that zone would lose committed events.
- **Cause:** the copy in a second zone skipped stores that had failed recently, even if they had recovered, and ignored its own failure.
- **Fix:** a client that knows stores in three zones tries all of them, and otherwise fails the upload. The records stay in the queue.
- **Cost:** commits stop while the stores of two of three zones are down.
- **Not covered:** with two zones, commits go on in the remaining one. A client learns a store's zone from its replies, so one that started during a zone's outage counts two.
- **Test:** `TestPutNeverLeavesAllCopiesInOneOfThreeZones`.
