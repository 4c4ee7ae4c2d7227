# Dropped events were billed

- **Found by** a test with inputs like those of public bug reports.
- **Symptom:** a request had 100 short events, and 100 of 2 kB that a rule dropped. `ingested_bytes` grew by half of its 205,700 bytes, for 6,100 stored ones.
- **Cause:** the request's size was divided by the number of its events.
- **Fix:** the gateway divides it by the sizes of the events' names and values, and records only the part of those that remain. The record's format is unchanged.
- **Cost:** one pass over the values of a request with a dropped event. Not measured.
- **Test:** `TestDroppedEventsAreNotBilled`.
