# After the raise to cluster version 4, a retry brought back a deleted future event

- **Found by** an independent test of retries, in the change that introduced [sent hashes](../sent-hashes.md).
- **Symptom:** an event from a source whose zone was two hours ahead was redacted before the raise. After the raise and a deletion, a regrouped retry stored it again.
- **Cause:** such a row has no sent hash, so only its stored fields show its retry. Writers compared those for events that were timed before the raise, but the raise bounds a row's receipt, and not its time.
- **Fix:** when the controller creates the redaction key, it records the latest row time of each tenant that has future rows. Writers compare stored fields up to that time.
- **Rejected:** a margin of a day misses later rows, and extends the old comparison for all other tenants. Without any bound, an upgraded tenant could forever lose a new event whose redacted form equals a deleted event as that was sent.
- **Still open:** a request that is in the queue or in quarantine at the raise, if it is timed after both the raise and all stored rows of its tenant.
- **Cost:** one pass over the entries at the raise. A tenant with a row in the far future keeps that risk of a loss up to the row's time.
- **Test:** `TestRegroupedRetryRevivesNoFutureEventThatWasRedactedBeforeTheRaise`.
