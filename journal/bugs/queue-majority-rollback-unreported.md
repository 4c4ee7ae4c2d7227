# A rollback of most queue disks went unreported

**Found by** the audit of the promises, and by reading.

**Symptom.** Two or three disks of a partition are rolled back together. Acknowledged events that were not committed vanish, and 360 of
600 retries were stored twice. `zorvane status` reported nothing unless a committed position was lost.

**Cause.** A record and its claim are acknowledged from two disks. A rolled-back disk is identical to that of a member which was down since the copy was taken.

**What cannot be fixed.** Ingest must continue without the metastore and the object store, so an uncommitted record exists only on its partition's
disks. If every disk that had it is rolled back and no running process saw it, the cluster's state is one that it could have reached without that request.
No procedure can then restore the record or detect its loss. The duplicates are fixed by [stored request IDs](../stored-request-ids.md#after-a-loss).

**Fix.** Every loss that leaves evidence is recorded in the metastore, and `zorvane status` warns of it for a day:

| evidence | checked by | problem |
|---|---|---|
| A committed or claimed position | Writers and the controller | `queue_records_lost` |
| An offset that is acknowledged twice | The gateway | `queue_records_lost` |
| A confirmed position of claims | The controller, every second | `queue_claims_lost` |
| A partition's end at the last tick of expiry | The controller, at the next tick | Either |

**Cost.** One position for each partition in the expiry record.

**Tests.** `TestTickRecordsEachRollbackOnce`, `TestSurveyReplacesALostConfirmedPosition`, `TestGatewayRecordsTheLossOfRecordsThatItAcknowledged`.
`TestResendAfterARollbackOfEveryQueueDiskIsStoredOnce` checks the report and the resend.
