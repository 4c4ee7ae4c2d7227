# A full store was never compacted

- **Found by** a full-disk test; an independent model tester showed that acknowledged events then stay invisible.
- **Cause:** a regular job merges some tenants from every pack of its plan, so no pack is deleted until the outputs of the whole plan fit. The minute tier
  is not compressed either. A [reserve alone](../object-store.md#a-reserve-for-compaction) therefore freed nothing.
- **Fix:** when a job with writer or minute packs gets 507, the controller drops such waiting jobs, and for up to 30 s runs one job at a time that merges
  whole packs, smallest first, into the hour tier. The pack count doubles after a success and halves after a refusal. Only those jobs and repairs may use a further
  8% of the disk, at most 1 GiB.
- **Wrong guess:** that 8% always holds one pack's output. On 40 MiB that is 3.2 MB, and packs of 11 MB became 4.6 MB. The reserve is now at least half of the
  largest pack that the store's process has admitted.
- **Second cause:** the store refused a pack without reading it, so a client with a few megabytes to send saw a connection reset, not the 507. It now reads the body first.
- **Rejected:** refusing writers while the uncompacted bytes exceed the free space. That prevents the state, but stalls ingest for up to 48 minutes on a half-empty disk.
- **Cost:** writers are refused up to 1 GiB earlier, a refused pack crosses the network, and a drained store has more and smaller files in the hour tier.
- **Backups:** a pack that a backup names freed its space only when that backup was pruned, so a store that was full during a backup gained about one and a half
  reserves in 3 hours. The bytes exist once, so either the backup goes or new events wait. Taking backups more often while a store is full would erase all history,
  which a restore after an operator's mistake needs. Instead the controller weighs each scheduled backup by the replaced bytes that it keeps, and prunes those above half of the
  largest, after it has a newer one. Backups from before the backlog keep about a minute of packs, so they stay unless the store remains full. Nothing is pruned while more
  garbage than that is only waiting for its grace period: without that rule, the older backups would go in the two minutes before the space arrives.
  The newest backup and the change log still restore every event (`TestBackupsDoNotKeepTheStoreFull`).
- **Wrong guess:** that every object of a garbage record still exists. A record stays while a backup names one of its objects, so the others counted as space about to be freed, indefinitely.
- **Third cause:** a writer uploads packs concurrently and commits them in order. In about one run of eight, uncommitted packs (once of 8.8 and 4.2 MB) took the space that their refused predecessor needed, after everything
  else was compacted. Uploading in order after a refusal does not help: the refusal surfaces only after seconds of retries, when the next pack is already stored. Always uploading in order would add a slow upload's
  duration to each of its successors. So a refusal now ends the pipeline's run, which deletes the later packs itself: garbage collection waits for their lease, and then for a listing. The first pack of a run is uploaded alone,
  and is the only one that waits for space. It is not cut again meanwhile, since it would grow with the backlog (`TestLaterPackGivesUpTheSpaceThatARefusedOneNeeds`, which hung before).
- **Tests:** `TestFullStoreIsCompactedPackByPackThroughItsReserve`, `TestEachKindOfUploadLeavesItsReservedSpace`, `TestReserveHoldsTheOutputOfTheLargestAdmittedPack`.
- **Gap,** found by an independent model tester of storage: a job of one pack copied files of under 700 rows uncompressed, so the output of a pack of many small
  tenants never fit the reserve. Such a job now encodes every file (`TestReclaimEncodesALoneSmallSegment`).
