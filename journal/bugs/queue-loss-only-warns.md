# The status was healthy after a loss of queue records

- **Found by:** a review of the docs and the journal.
- **Symptom:** `zorvane status` exited with 0 after a recorded loss, and stopped mentioning it after a day. No alert covered the recorded losses.
- **Cause:** a loss was a warning, because nothing could clear an error.
- **Fix:** it is an error, with the alert `ZorvaneLossUnacknowledged`, until `metastore-admin acknowledge-losses`. The loss stays recorded, so its claims stay void.
- **Cost:** one more step after a loss.
- **Test:** `TestLossIsAnErrorUntilAcknowledged`, `TestEventsAcknowledgedAfterTheLossOfEveryQueueDiskAreStored`.
