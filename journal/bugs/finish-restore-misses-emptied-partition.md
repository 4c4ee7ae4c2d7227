# A restore reported no loss after every queue disk was lost

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** 100 of 200 events existed after `no acknowledged event was lost`.
- **Cause:** a loss showed only at a committed position, and an emptied log continues offset 0.
- **First fix:** a queue node that runs with `--accept-data-loss` is a finding. A restart without the flag still hid the loss.
- **Fix:** a replica continues after two lost disks only once it has recorded the loss in the metastore and in a file, which outlasts a repeated restore. A review of the code found three more traces that `finish-restore` ignored, and each is now a finding: an unacknowledged loss in the metadata, a claimed position or a controller's last end that the queue lacks, and a queued pointer whose payload object is missing.
- **Cost:** such a partition waits for a write to the metastore. `acknowledge-losses` is refused during a restore.
- **What cannot be fixed:** a [rollback that leaves no trace](queue-majority-rollback-unreported.md). An identity of the log would not show it, because an old copy of a disk has the same one. A new generation would, but every restart of the whole cluster starts one too.
- **Tests:** `TestRepeatedRestoreReportsAQueueThatWasEmptiedAndRestarted`, `TestQueueNodeThatAcceptsDataLossIsAProblem`, and those in `loss_inspection_test.go`.
