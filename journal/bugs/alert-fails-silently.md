# Nobody was told of a failed window, a stalled rule or rows beyond the limit

- **Found by:** A review of the known limits. An independent model tester of tenants' features reproduced it.
- **Symptom:** One value that could not be cast hid 100 errors, with no notification and no history. 50 of 250 rows never fired.
- **Cause:** These conditions showed only in the rule's status.
- **Fix:** A reserved instance with the label `zorvane_health` reports them to the rule's destination. See [the design](../alert-health.md).
- **Cost:** Receivers get one more alert. An outage of 5 minutes costs each rule four writes of its state, and two notifications.
- **Test:** `TestRuleWithoutAResultForFiveMinutesIsReported`, `TestRowsWithoutAnInstanceAreReported`, `TestSimulatedRule`, `TestAlerts/pending`.
