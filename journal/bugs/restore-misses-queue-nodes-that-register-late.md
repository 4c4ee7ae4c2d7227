# `finish-restore` missed queue nodes that registered after it began

- **Symptom:** `TestRestoreNeedsNoRemovedQueueNode` ended with 40 of 50 events, in 3 of 10 concurrent runs on busy cores. The command had warned that events may be lost, but the queue still had them.
- **Cause:** a queue node that was added after the backup is unknown to the restored store until it registers again, about 0.5 s after the store starts. `finish-restore` listed the queue nodes
  once, at its start. If it started first, it never asked the new nodes for their partitions and did not adopt those, so their uncommitted events were lost.
- **A wrong guess:** the controller's last messages were failed claims moves, which tried to seal partitions on removed nodes. That is the first attempt, before the partition counts as stalled. The next one abandons it.
- **Fix:** each inspection lists the queue nodes again. The deciding one follows the 10 s wait for the lost store's trims, and a node retries its registration at least once a second.
- **Limit:** a node that was added after the backup and is down throughout cannot be found, because nothing records it.
- **Test:** `TestRestoreAdoptsPartitionsOfAQueueNodeThatRegistersAfterItBegan`. With the new nodes paused for the command's first 4 s, the process test lost 10 events before the fix and none after it.
  Unpaused, it then passed 20 of 20 runs, 10 at a time.
