# A paid quota debt returned in a rolling restart

- **Found by** an independent model tester of the gateway, as a regression of [debt replication](quota-successor-forgets-debt.md).
- **Symptom:** a raised quota paid a tenant's debt, and was restored. After the gateways restarted one by one, 20 of 20 events at 3/s got 429 with a quota of 100/s.
- **Cause:** a ledger learns a quota only from requests, and the owner stopped reporting once the debt was paid. The successor kept the old debt, and gave it back to the restarted owner.
- **Fix:** the answer to a debt report holds the receiver's quota and what it has left of the debt. The sender takes the newer quota and the smaller remainder.
  A ledger reports for as long as it has a debt, so a lost answer is repeated. A late answer overstates the remainder, and so forgives nothing.
- **Rejected without a run:** applying each view's quota to every ledger misses a quota that is raised and restored between two views. One last report from the owner can be lost.
- **Cost:** a larger answer, and no more calls.
- **Left:** an owner that stops before it has answered one report, normally within 250 ms of the payment, leaves the successor with the debt.
- **Test:** `TestSuccessorDropsOnlyADebtThatTheOwnerHasPaid`.
