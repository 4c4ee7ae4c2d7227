# A restore brought back a key whose revocation had succeeded

- **Found by** a model's review of the docs.
- **Symptom:** without a controller, a revocation got 200 with `backed_up: false`. After a restore, the key worked.
- **Cause:** the change log was reported, not required. A retry got 404 without any wait for the log.
- **Fix:** a revocation or a tenant's deletion gets 503 `not_backed_up` until the log has it, as a change of retention does. So does a retry that finds nothing to delete. The keys are refused at once in either case.
- **Cost:** without a controller or an object store, these calls fail after 8 s, where `cda77a7` gave 200 after 2 s. The wait covers an election of the controller.
  In one run of each build, a revocation took 0.2 s on a healthy cluster and 2.0 s beside a frozen query worker.
- **Test:** `TestRevocationSucceedsOnlyIfARestoreKeepsIt`.
