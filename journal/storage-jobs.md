# Repair, scrub and listing as jobs

## Problem

The controller copied 8 objects at a time and scrubbed 32. One node's network bounded both: the scrub to about 774 TB a week, less than a full-size cluster stores. A repair also
shared that node with the change log and the claims, and ran at full speed against stores that writers needed.

## Decision

Only three steps move bytes: copy one object, verify one copy, and list up to 8 pages. Each is idempotent and changes no metadata, so it needs no fence and may run twice.
The logic that chooses sources and targets stayed where it was, and sends those steps to compactors.

Sending a whole repair was rejected. The compactor would choose targets by its own endpoints and its own, older knowledge of zones, and the controller could not pace a location.

**A compactor's fault must not look like a lost object.** A compactor with another bucket under the same name would list nothing, and one that is cut off would find every copy unreadable.
So it serves a job only after a catalog has confirmed that endpoint, and returns no result if it cannot reach the endpoint, is refused, or has a disk error. The controller then probes the
endpoint itself. If that answers, the job goes to another compactor.

**With no usable compactor the controller runs the job.** That covers an upgrade from 0.2.0 without a cluster version, and a cluster whose compactors start last. Waiting instead would
keep restarted stores unready, and objects on one copy, through a second fault.

**Pacing** is a limit of bytes per location, divided into copies of at most 25 MiB/s each. A token bucket in the controller alone would keep the average, but each copy would still be a
burst at the link's rate. An inventory starts no repair after 5 minutes and lists again, so a further failure is noticed during a repair of hours.

## Measurements

Three stores in memory with the profile `s3`, on four shared cores. One store with 200-240 MiB was emptied under 10,000 events/s. Alternating runs:

| | read by the catalogs | their CPU | until the store was ready | freshness p99 |
|---|---|---|---|---|
| Before, three runs | 608-711 MiB | 0.86-1.11 s | 4.9-8.0 s | 2.1-2.3 s |
| After, three runs | under 1 MiB | 0.33-0.38 s | 7.4-8.7 s | 2.3-2.4 s |

Commits were not slowed in either version at this size, since nothing here saturates a disk or a link. So the benefit of the pacing is reasoned, and only its limits are tested.

## What remains

- The controller still receives every name, 48 bytes each, and compares it with the entries. It also writes backups and repacks quarantined records.
- The rate is a flag, not a measurement of the store.
- A copy passes through a temporary file, because S3 needs the checksum before the body.
