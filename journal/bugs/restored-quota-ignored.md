# A quota that was changed and changed back stayed at the temporary value

- **Found by** an independent model reviewer, which also proposed the fix.
- **Symptom:** 429 at 5% of the quota, or seven times the quota admitted.
- **Cause:** a gateway recorded a quota's revision only when the value differed. One that never saw the temporary value sent the restored one with its first revision, which the bucket's owner ignored as old.
- **Fix:** the revision advances with an equal value too.
- **Test:** `TestRestoredQuotaReplacesOneThatOnlyAnotherGatewaySaw`.
