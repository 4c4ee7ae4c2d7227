# A tenant got no further key during a long outage of the object store

- **Found by:** An independent model tester of the fixes to keys and upgrades.
- **Symptom:** A tenant that was newer than the last backup got 503 `not_backed_up` for each new key once the outage exceeded `--history-retention`, so a leaked key could not be rotated.
- **Cause:** A regression of [the wait before the first key](first-key-precedes-change-log.md), which ran for every key. After a compaction the log restarts, and its state no longer shows that the earlier log has the tenant.
- **Fix:** The transaction that stores a key also writes the tenant's incarnation to `first-keys/<tenant>`, and a tenant with that record skips the wait. A new tenant of the same ID waits again.
- **Rejected, not built:** Skipping the wait while the tenant has a key. It would refuse an operator who revokes the only key first.
- **Cost:** One small record for each tenant. A tenant whose keys are all from an earlier release lacks it, so its next key is checked like a first one.
- **Tests:** `TestLaterKeyNeedsNoController`. `TestRecreatedTenantGetsNoKeyWhileARestoreWouldReplaceIt` covers the new incarnation.
