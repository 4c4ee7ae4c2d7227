# A restore reported no loss after every queue disk was lost

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** 100 of 200 events existed after `no acknowledged event was lost`.
- **Cause:** a loss showed only at a committed position, and an emptied log continues offset 0.
- **Fix:** a queue node that runs with `--accept-data-loss` is a finding. Emptied partitions answer only after a start with that flag. A restart without it before `finish-restore`, against the documented order, still hides the loss.
- **Test:** `TestQueueNodeThatAcceptsDataLossIsAFinding`.
