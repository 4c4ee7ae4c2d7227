# A restore shortened a retention, and events expired

- **Found by** a review of the code, and seen by an independent model tester of the operator's tools.
- **Symptom:** `retention=90d` succeeded without a controller. A restore reverted it to 40 s.
- **Cause:** only revocations waited for the change log, and a recovered tenant got the default retention.
- **Fix:** a change of retention succeeds once it is logged. A recovered tenant gets the longest retention.
- **Cost:** such a change waits for one flush, and gets 503 without a controller.
- **Test:** `TestRetentionChangeSucceedsOnlyIfARestoreKeepsIt`, `TestRecoveredTenantExpiresNothing`.
