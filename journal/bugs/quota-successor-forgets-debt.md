# The successor of a quota's owner forgot the tenant's debt

- **Found by** a review of the limits that the [design of admission](../admission.md) admits.
- **Symptom:** a tenant with a quota of 1 event/s sent 1,000 events, and got another 1,000 accepted 8 s after a gateway died.
- **Cause:** only the owner's memory held the negative balance. Any new owner started with a full bucket.
- **Fix:** the owner sends a debt of over a second to the successor at once. Every gateway that knows one repeats it to the current
  owner and successor every 250 ms, which also covers a restarted or added gateway. A debt has an ID and applies once, so latency
  cannot extend it, and a report of another quota is ignored. In the same run, 0 of 12 tenants got a second request accepted.
- **Cost:** about eight calls a second for each tenant in debt.
- **Left:** a debt is lost if all gateways that know it stop together, as an only gateway does. A new owner lacks it for up to 250 ms.
- **Test:** `TestQuotaDebtSurvivesChangesOfOwner`, `TestDebtReportAppliesOnceAndOnlyToItsQuota`.
- **Expected failure:** `TestKnownBugRestartedGatewaysForgetDebt` shows the restart of an only gateway.
