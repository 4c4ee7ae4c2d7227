# A suspended tenant counted and read events with dry runs of deletions

- **Found by:** An independent check of clients' requests against the promises.
- **Symptom:** After `tenant suspend`, `POST /v1/deletions` with `dry_run` returned the count of any condition, and a failing cast quoted a stored value.
- **Cause:** A suspension exempts the scope `admin`, so that keys can be managed, and a deletion runs a query under that scope.
- **Fix:** A dry run gets 403 `tenant_suspended`. A real deletion still works, since an erasure may be due during a suspension, but without the warnings and error messages of its count.
- **Cost:** A suspended tenant is not told why its condition is invalid. It still learns how many events it has deleted, and whether a condition fails.
- **Test:** `TestSuspendedTenantReadsNoEventsThroughDeletions`.
