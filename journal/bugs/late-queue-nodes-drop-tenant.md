# `finish-restore` dropped a tenant if the queue nodes started while it ran

- **Found by** an independent model tester of the restore fixes.
- **Symptom:** the change log lacked a tenant, and a gateway was paused. The restore did not recover the tenant, and that gateway then acknowledged an event that was never stored.
- **Cause:** the views were read before the partitions had to answer, and every failure was ignored.
- **Fix:** they are read after the first inspection and before the fence. The command fails unless most members of every data partition answer.
- **Cost:** one more read of the configuration. The command must be repeated if those members stop during it.
- **Test:** `TestRestoreNeedsTheTenantsOfMostMembersOfEachPartition`.
