# OTLP records with one ID and different times were dropped

- **Found by:** An independent model tester of the senders.
- **Symptom:** With a sequence number as the event ID, 2 of 6 records were stored, although their times were 5 minutes apart.
- **Cause:** The first fix of [inherited times](otlp-inherited-time-defeats-event-ids.md) omitted the time from the key of any line that could inherit one.
- **Fix:** The key has the time that the record would have alone: its own timestamp, or else its observed time. A record with neither keeps
  the inherited time, so regrouping can duplicate it.
- **Cost:** The header of a queue record with event keys has about 11 more bytes for each such line.
- **Test:** `TestRecurringIDWithAnotherOTLPTimeIsStored`.
