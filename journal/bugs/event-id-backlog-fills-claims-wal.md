# Event IDs from an outage filled the claims WAL for good

- **Found by:** An independent model tester of the core.
- **Symptom:** Of 1,800,000 events acknowledged during a metastore outage, about 700,000 became visible, and no other tenant's did.
- **Cause:** The limit on event IDs counts only stored claims, so the backlog's claims reached the [deadlock of a full claims WAL](full-claims-wal-never-drains.md).
- **Fix:** Those claims may exceed the budget, and all events became visible.
- **Cost:** The limit still ignored the backlog, which then [made the queue refuse every tenant](event-id-backlog-refuses-all-tenants.md).
- **Test:** `TestFullClaimsWALRefusesDataAndAcceptsClaims`.
