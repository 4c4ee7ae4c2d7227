# The events of a tenant that a restore had lost were dropped if its ID was in use

- **Found by** reading the code, as the remainder of [an earlier fix](first-key-precedes-change-log.md).
- **Symptom:** a gateway that was cut off during a restore acknowledged events of a tenant that the restore lacked. If another incarnation had that ID, writers and retention took the tenant for deleted.
- **Cause:** any other incarnation counted as proof of a deletion. Only a later one from the same lost store is.
- **Fix:** the events are stored under their own incarnation. The status warns `tenant_conflict`, and the tenant is recreated once its ID is free. The current tenant is neither deleted nor given the events, since it may be another customer.
- **Cost:** those events do not expire while the ID is in use.
- **Tests:** `TestEventsOfALostTenantAreKeptWhileItsIDIsInUse`, `TestOnlyALaterIncarnationOfTheSameGapShowsThatALostTenantWasDeleted`.
