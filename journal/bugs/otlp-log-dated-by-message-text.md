# An OTLP log without a time was stored hours or years before it was observed

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** A line in the local time of New York was 5 hours early if it was read 5 s late. `rejected a stale webhook timestamp=2019-...`
  was stored in 2019.
- **Cause:** A zone was recognized only within 3 s of a whole hour, and a time key counted anywhere in the line.
- **Fix:** The observed time wins over a timestamp without a zone that is 1 to 14 hours older, and over a key after the first words of a
  message.
- **Cost:** A line in UTC without a zone that is read 1 to 14 hours late gets its observed time.
- **Test:** `TestObservedTimeWinsOverAmbiguousTimesInTheBody`.
