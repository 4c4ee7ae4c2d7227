# A restore dropped a tenant whose first key preceded the change log

- **Found by** an independent model tester of the operator's tools, who reproduced three suspected cases.
- **Symptom:** the gateway that had created a tenant's key was cut off during a restore. It then acknowledged 3 to 44 events, none was stored, and
  `finish-restore` had printed `no acknowledged event was lost`. Each of these triggers was sufficient:
  - The metastore, the catalog and the queue nodes crashed within milliseconds of the key.
  - No catalog ran, and the queue nodes later loaded a rolled-back metastore before the rollback was detected.
  - No catalog ran, one queue node missed the tenant, one lost its disk, and the third died.
- **Cause:** a key was created once [the views of most members of a partition](restore-drops-tenant-of-paused-gateway.md) had the tenant. A view is a cache: it is saved
  late, replaced by any store that the node loads, and empty on a new disk. Writers took the missing tenant for a deleted one.
- **Fix:** a key is created only once a backup or the change log has the tenant, or if backups are disabled. Otherwise the reply is 503 `not_backed_up`.
  `finish-restore` still recovers tenants from the queue and from the views.
- **Rejected, not built:** letting a writer recover or quarantine every unknown incarnation that the restore may lack. It needs a record of deletions, or it brings
  deleted tenants back, and the events cannot be made visible once the ID is used again.
- **Cost:** a tenant's first key waits for one flush of the log, which runs at most every 200 ms, and in a new cluster for the first backup. It is refused without a controller or the object
  store. Ingest and queries are unaffected, and later keys [since a second fix](later-key-refused-in-bucket-outage.md). A new key no longer takes a call to every queue node.
- **Rerun:** after the crash, 18 of 18 acknowledged events were stored. In the other two cases the key was refused.
- **With disabled backups,** a gap in the log, or a second restore before the first new backup, the views remained the only record. A gateway that was cut off during such a restore acknowledged 1, 12 and 73 events
  in three runs before it copied a queue node's view, and none was stored.
  - The option that was rejected above needs less than a record of all deletions. A revision that a restore skipped was never issued by this store, so a tenant with such an incarnation is deleted only if it was recovered first.
    `config/restore-gaps` has both. Writers store the events of any other, and the retention sweep recreates the tenant. In three runs with an acknowledged event, it was stored.
  - Those runs race with the gateway's poll of its peers, so the permanent tests are `TestEventsOfATenantThatARestoreMissedBringItBack` and `TestTenantOfARestoreGapCountsAsDeletedOnlyAfterItsRecovery`.
  - Refusing `finish-restore` while a gateway does not answer would miss the gateways that the file does not list.
  - **Left:** if the tenant's ID is in use again, those events were still dropped, until [a later fix](reused-tenant-id-drops-events.md).
- **Tests:** `TestTenantGetsNoKeyWhileNoRestoreWouldFindIt`, which had expected a key once two queue nodes knew the tenant. The tests of a restore
  now write the key of their unlogged tenant directly to the metastore, and keep every assertion.
