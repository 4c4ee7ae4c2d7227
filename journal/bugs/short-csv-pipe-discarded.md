# A pipe's first CSV rows were held, and discarded at a signal

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** `tail -F metrics.csv | zorvane ingest` stored none of 25 rows in 10 s, and none after SIGTERM. A JSON line after a truncated one was discarded too.
- **Cause:** Every reader that looks ahead returned the interruption in place of what it held: the sample of 30 lines, an open object or envelope, an open quote, and the detection of CR line ends.
  The run also stopped 0.5 s after the signal with events in its buffers.
- **Fix:** The sample ends after 1 s of waiting, once it has a row. Decompressors fail for good after any error, so the decoder of a pipe runs in a coroutine that the wait suspends.
  An interruption is the end of a pipe without a name, except that an incomplete last event is left out, with a notice. Buffered events are sent.
- **Cost:** The dialect of a slow pipe is detected from fewer rows, as that of a growing file is. One more copy of a pipe's text, which was not measured.
- **Test:** `TestShortTableOnAPipeIsSentWhileItIsOpen`, `TestInterruptedPipeSendsEveryCompleteEventAndNoFragment`.
