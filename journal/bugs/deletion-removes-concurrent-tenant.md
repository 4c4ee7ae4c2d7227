# `tenant delete` deleted a tenant that was created after it had found none

- **Found by** an independent model tester of the restore fixes.
- **Symptom:** the command's GET got 404, and its next request was retried. A tenant that was created meanwhile was deleted with its events.
- **Cause:** since [7e34645](repeated-deletion-misses-restored-tenant.md), the bound on the incarnation came from a list that was read after the 404.
- **Fix:** if that list has the ID, the command fails and deletes nothing. It cannot tell a new tenant from a restored one.
- **Cost:** a tenant that a restore brings back between those two requests needs another run.
- **Test:** `TestDeletionOfAMissingTenantKeepsOneThatIsCreatedMeanwhile`.
