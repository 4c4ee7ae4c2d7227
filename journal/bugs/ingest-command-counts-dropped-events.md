# `zorvane ingest` reported dropped events as stored

- **Found by:** An independent test with users' inputs.
- **Symptom:** A rule dropped 3 of 5 events, and the command printed "Stored 5 events".
- **Cause:** It counted the events of each request, and ignored the reply.
- **Fix:** It subtracts `Zorvane-Dropped-Events`, which OTLP replies have too, and prints that number.
- **Cost:** None.
- **Test:** `TestDroppedEventsAreNotCountedAsStored`.
