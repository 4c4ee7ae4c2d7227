# The claims of a backlog filled the queue's disks

- **Found by:** An independent model tester of full disks.
- **Symptom:** After a metastore outage, three 96 MiB disks were full, and 1,950,000 of 4,000,000 acknowledged events were visible.
- **Cause:** The claims of acknowledged requests may exceed their budget, and nothing limited the IDs that waited for them.
- **Fix:** [Gateways count pending keys](event-id-backlog-refuses-all-tenants.md). They accepted 500,000 events, all became visible, and 65 MiB of each disk stayed free.
- **Test:** `TestClaimSpaceCountsUnclaimedKeys`.
