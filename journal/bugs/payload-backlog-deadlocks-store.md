# The payloads of a backlog left no room for its packs

- **Found by** an independent model tester of the core.
- **Symptom:** after a backlog of 57% of a store's free space, about 120,000 of 200,000 events became visible, and then no more.
- **Cause:** payloads are deleted only after the whole backlog is trimmed, but could take 84% of the disk.
- **Fix:** an `object-store` node refuses payloads while they exceed 2% of its free space. For any store, a gateway goes inline after two minutes of uploads
  in one epoch. That also bounds the payloads that a partition or a metastore without quorum keeps.
- **Rejected:** ending epochs during a backlog. A burst fits in one epoch, and a new controller does not know where the epochs ended.
- **Cost:** more traffic between zones during an outage. A backlog still needs that 2%, or those minutes of payloads, more space than inline.
- **Tests:** `TestPayloadsLeaveTheFreeSpaceToPacks`, `TestUploadsStopWhileThePayloadEpochDoesNotAdvance`.
