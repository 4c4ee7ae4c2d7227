# An upload could succeed with all copies in one zone

- **Found by** the [audit of promises](../promise-audit.md), finding 41.
- **Symptom:** until the next listing, about 20 s later, the loss of that zone would lose committed events.
- **Cause:** the copy in a second zone skipped stores that had failed recently, even if they had recovered, and ignored its own failure.
- **Fix:** an upload fails without a second zone, if any endpoint is in one. The records stay in the queue. The first fix did so only with three known zones. The zone of a store that has not answered now comes from the record `store-zones`.
- **Cost:** commits and the change log stop while only one zone's stores answer, until the other endpoints are removed. `check-stop` refuses the only store of a second zone.
- **Test:** `TestPutNeverLeavesAllCopiesInOneOfThreeZones`, `TestPutNeedsASecondZoneIfOneExists`.

## A node that has only the endpoints of one zone

- **Symptom:** gateways with the two stores of one zone put both copies of each payload there. That zone's loss took 1,500 of 3,000 events, and the status had no problem.
- **Cause:** an upload looked for a second zone only among the node's own endpoints.
- **Fix:** the catalogs' replies to the poll of locations have their zones, and `Store.Put` checks its result against them, for every role. The poll carries the caller's endpoints, so the controller names it in the status.
  The commands that back up and verify read the record `store-zones` instead.
- **Rejected, not built:** a check at the node's start misses stores that are added later. An unready gateway would leave the load balancer, although it can append inline.
- **Cost:** when a second zone is added, each writer stalls from the catalogs' restart until its own. With 14 s between the roles, the lag reached 41 s. A store that gets its `--zone` last
  avoids that (lag at most 2.2 s), so the manual prescribes it. Letting running nodes go on with one zone would lose a forgotten gateway's payloads again.
- **Tests:** `TestNoRoleUploadsToOneZoneOfSeveral`, `TestObjectInOneZoneIsUnderReplicated`.

## The repair of a payload had no checksum

- **Symptom:** of two copies in one zone, the corrupt one was copied to the second zone.
- **Fix:** the object's ID has its CRC-32C. Old nodes treat the ID as opaque, so this needs no cluster version. Reading the hashes of the pointers instead would scan the whole queue, and miss a payload whose pointer is not appended yet.
  If every copy was read and is corrupt, one is still copied, because its other records can be intact. Payloads of earlier releases are copied unchecked.
- **Test:** `TestPayloadIsRepairedFromItsIntactCopy`.
