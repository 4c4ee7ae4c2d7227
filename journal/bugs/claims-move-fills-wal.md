# Moving claims after the loss of a zone filled their WAL

- **Found by:** An independent model tester of the core.
- **Symptom:** With half of the claims budget in use, the loss of a zone stopped every tenant's commits.
- **Cause:** Copies and their sources together exceeded the budget, so no copy ended and no source was deleted.
- **Fix:** The budget [refuses data instead of claims](full-claims-wal-never-drains.md), so the copies end.
- **Cost:** Ingest can get 503 `queue_full` until the sources are deleted.
- **Test:** `TestFullClaimsWALRefusesDataAndAcceptsClaims`.
