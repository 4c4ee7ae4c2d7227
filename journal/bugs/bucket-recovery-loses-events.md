# A recovery from the bucket alone loses uncommitted events, and stored retries twice

Found by a model's review of the docs, and shown by a script on real processes.

- **Lost events cannot be avoided.** An acknowledgement never waits for the object store, so that ingest continues without it. Between the acknowledgement and the commit, the event
  therefore exists only on the queue's disks. The bucket is then in a state that it also has if the request was never sent, so no procedure can restore the event from it.
  `finish-restore` refuses to continue without `--accept-data-loss`, and `zorvane status` reports the loss until it is acknowledged.
- **Duplicates are fixed** by [stored request IDs](../stored-request-ids.md#after-a-loss), so clients can send everything again without knowing what was lost.
- **Test:** `TestResendAfterARecoveryFromTheBucketAloneIsStoredOnce`.
