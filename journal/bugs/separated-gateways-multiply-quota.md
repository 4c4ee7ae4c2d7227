# Gateways with no route to each other each admitted the whole quota

- **Found by** the [promise audit](../promise-audit.md).
- **Symptom:** two separated gateways admitted 400 events/s at a quota of 200.
- **Cause:** a gateway treated an owner that it could not reach as dead, and started a second bucket.
- **Fix:** it asks the owner through a queue node. A gateway that also lacks the metastore copies the list of gateways from its peers, and so agrees on the owner. The same runs admit 200 to 215 events/s.
- **Rejected:** dividing the quota among the gateways would throttle a tenant under its quota that uses only one of them.
- **Cost:** a second hop for lease requests during the fault, and a second probe of an unreachable owner.
- **Still open:** two sides with no node in common each have a bucket. A dead owner's debts have a [fix of their own](quota-successor-forgets-debt.md).
- **Test:** `TestGatewaysWithoutADirectRouteShareOneBucket`.
