# One tenant's unreadable record or manifests stopped work for all tenants

- **Found by:** A review of the design, by reading.
- **Symptom:** One queue record with an unreadable header made every tenant's lag unknown, which stops all alerts. 64 lost or corrupt manifests ended each sweep of retention and sealing, and each load of the references, before it reached the other manifests.
- **Cause:** The writer discarded the whole header after any error, so the quarantined record might have been any tenant's. The sweeps took every failure as a sign of an unavailable bucket.
- **Fix:** The writer reads the tenant without the version and the checksum, and accepts it if both its ID and its incarnation are those of an existing tenant. Lost and corrupt objects do not count toward the end of a sweep.
- **Not fixed:** A record whose tenant's bytes are damaged still counts for every tenant. The queue's hash of the tenant does not reach the writer, and a partition serves any tenant, so nothing else shows whose events are missing.
  A manifest that can be neither read nor rebuilt still stops the deletion of orphans, and so each deletion's last stage. An unreferenced pack may be that manifest's or an orphan with deleted events, and packs name no tenant.
  Upload leases tell them apart only for packs that are newer than the manifest, whereas its own packs are older than every later deletion. Deleting them would lose data, and passing over them could report `erased` wrongly.
- **Cost:** Each sweep reads every damaged manifest again.
- **Test:** `TestUnreadableRecordIsQuarantinedForTheTenantThatItStillNames`, `TestOnlyAnUnavailableBucketEndsASweep`.
