# A producer that failed early made a named pipe be stored twice

- **Found by:** A lead of an independent test of the clients and connectors.
- **Symptom:** With `--source` and `--if-changed=new`, an empty or partial output started a new source, so the next complete run stored everything again.
- **Cause:** A checkpoint had one digest, of all text that was sent, so any shorter input counted as changed.
- **Fix:** It also has digests at the ends of lines 1 to 64, 128, 256 and so on. A shorter pipe that matches all that it reaches is refused, and the checkpoint stays.
  A digest for every line was rejected, since it grows with the source. Files are unchanged: a short one has been rotated.
- **Cost:** A new source whose complete lines all repeat the start of the old one, or at least 64 and half of them, needs `--new` until it differs or is longer. A record grows by about 1 KB.
- **Test:** `TestProducerThatFailsEarlyKeepsTheCheckpoint`.
