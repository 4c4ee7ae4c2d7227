# A restarted quota owner granted a used burst again

- **Found by** an independent model tester of the restore fixes.
- **Symptom:** 900 events of a burst of 1,000 passed, the owner restarted, and another 900 passed, for 6 of 12 tenants.
- **Cause:** a gateway sent `UsedBurst` only to an owner with another name.
- **Fix:** each grant has a random ID of the owner's process. A gateway always sends `UsedBurst` with that ID, and every other process applies it.
- **Rejected:** applying it always would charge the refill of each round trip. An ID for each ledger would charge an old use again after an idle ledger,
  which a higher quota had refilled, is dropped.
- **Cost:** one more integer in each lease request and grant.
- **Test:** `TestRestartedOwnerKeepsAPartlyUsedBurst`.
