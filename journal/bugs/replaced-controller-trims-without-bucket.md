# With disabled backups, no answer from the bucket allowed a trim

- **Found by** a model's review of the docs, and of the code.
- **Symptom:** a replaced controller that could not list the bucket let its writers trim the restored cluster's queue. A controller that could not upload the stop marker trimmed too, so a restore could take the log for complete.
- **Cause:** the flush ignored both errors, so that dead object stores would not stop trims.
- **Fix:** `finish-restore` omits fewer than `--object-copies` locations, so that many listings include its marker. The flush requires them. It also requires the stop marker, unless listings show that the log is deleted, which keeps the way out of a full bucket.
- **Cost:** one more listing in each flush. Trims need as many object stores as the upload of a pack does.
- **A trim that was allowed before the marker** could arrive after the inspection. With a delay of 7 s compiled into the writer, `finish-restore` reported no difference, and the cluster then halted (2 runs).
  Each such operation now ends within 10 s of the start of its sync, and a restore without the whole log waits that long after its marker. In the same run it then reported the trimmed commit
  (`TestRestoreWithoutTheLogFindsATrimThatTheLostStoreAllowed`).
- **Left:** a request that the network delivers more than 10 s late. Refusing it needs the restore generation in the queue's log, which was not tried.
- **Tests:** `TestStoppedLogFailsIfNoLocationOfARestoreMarkerAnswers`, `TestStoppedLogFailsWhileARestoreCannotDetectTheStop`. `TestStoppedLogNeedsNoQuorumButObeysAMarker` required success with one of three locations, which was the bug. It now has two of four, as its report had.
