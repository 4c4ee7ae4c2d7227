# A new event was dropped, and a deleted one returned, because both were compared after redaction

- **Found by** the project's own expected failure, and by an independent test of what tenants administer.
- **Symptom:** after a deletion, a new event without a key was acknowledged and dropped if it equaled the deleted one in time and in its redacted fields. A deleted Loki line that a rule had redacted returned
  with a retry that began with other lines. So did an event without a key after a change of the rules.
- **Cause:** the fingerprint of an erased row was computed from the stored row, which no longer shows how the event was sent. Each earlier fix could only choose between the loss and the revival.
- **Fix:** a row that a rule has changed keeps [an encrypted hash of its original fields](../sent-hashes.md). An erasure leaves that in place of the hash of the stored fields, and a lookup asks for both forms of the event as it was sent.
- **Cost:** cluster version 4, 8 bytes per redacted row, and a second query per event that is looked up. Rows that were redacted before the raise keep the old comparison, for events that are timed before it.
- **Test:** `TestNewEventIsStoredIfOnlyItsRedactedFormEqualsADeletedOne`, `TestRegroupedRetryRevivesNoDeletedEventUnderAnyRules`, `TestRandomRetriesLoseNoNewEventAndReviveNoDeletedOne`.
