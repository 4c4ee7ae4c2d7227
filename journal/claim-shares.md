# Shares of claims and of the metastore

## Problem

Claims had no tenant. Gateways polled each other for a global estimate, and compared it with three thresholds. So one tenant's event IDs
[turned off everyone's content keys](bugs/event-ids-disable-content-keys.md), and gateways that lost their disks
[forgot the IDs that waited in the queue](bugs/event-id-backlog-refuses-all-tenants.md). Dashboards had the same defect in the metastore: six tenants within
their limits filled a store of 64 MiB, and stopped every commit.

## Where claims are counted

The count must include the claims that writers have not made yet, because the 200 precedes them, by hours in an outage. These options were reasoned, not built:

| option | verdict |
|---|---|
| A tenant in each claim, and a deduplicator that stops logging the keys of a tenant above its share | Exact, but too late: the reply has already promised deduplication |
| Key counts in the queue's entries, with totals from each leader | A new WAL format, since a leader knows the tenants only of the entries that it received. Every gateway would poll every partition |
| A log and a WAL for event keys | Protects requests, but not one tenant's keys from another's. Placement, moves and expiry would exist twice |
| A rate in the tenant's token bucket | Claims do not expire during an outage, so no rate bounds them |
| A lease before each acknowledgement | One partition's election would delay all ingest |
| **Charges in the claim log** | Chosen |

A [charge](../docs/formats/claim.md#charges) has the form of a claim. So it needs no new record version, and moves, abandonment and expiry handle it unchanged.
Each gateway logs its charges twice a second, and gets every tenant's totals in the reply. A crash loses at most that half second.

- A gateway charges a tenant only once it owes 1/131,072 of the capacity. One charge per tenant, gateway and interval would have been about as many claims as the requests have.
- Requests are charged too. Otherwise a tenant with tiny requests could fill the WAL, which refuses everyone.
- Content keys and event IDs have separate budgets. With one, the default keys of spans would cause 429s for the IDs that a tenant has chosen.
- A charge expires one window after the acknowledgement, and its claims one window after a writer has made them. After a long outage of the writers the charges
  therefore end first. The measured size of the WAL covers that, and the claims of an earlier release: the overall budget uses the larger of the two figures.
- A deduplicator of the previous release answers no charge. So below cluster version 3, a gateway forgets its unanswered charges while the WALs are at most half full.

A controller that is paused while it copies claims, for longer than the window, can append that batch once more when it resumes (`TestPausedControllerExtendsTheWindowAndChangesNoWinner`).
The batch cannot displace a newer winner, and each of its claims names a request that is
stored, so the only effect is a longer window. A fence in the queue was not worth a new message.

## The share

Max-min fairness assumes that a share can be taken back, but a claim stays for its window, and a dashboard for good. So some space must stay free for whoever comes next.

| rule | verdict |
|---|---|
| Capacity divided by the number of tenants | 41 event IDs a second for each of 4,000 tenants, whose quota is 100,000 |
| A multiple of the free space, as switches share their buffers | Equal shares under contention. But tenants that arrive in sequence leave a geometrically shrinking rest |
| **That, plus an equal part of a reserved quarter** | Chosen. The factor is 4, so that one tenant's default quota of event IDs fits the default budget on three queue nodes |

Event IDs had half of the capacity at first, and content keys a quarter. With 4,000 tenants that holds 94,000 IDs a second for 65 minutes, so a tenant within its
default quota of 100,000 got 429. The budgets are now 54% and 21%, which hold 101,000 and 39,000. Raising only the first would have taken from the quarter that is left to requests.

The cost: a tenant that is alone gets 32 to 35% of `--max-claims-bytes` for event IDs, where it had 50%. A second one that arrives when the first is at its share gets 6%, until the first's claims expire.

## Dashboards

A flag that the leader sets at a lower size was rejected: one tenant could still refuse all others, and file entries would count against dashboards.
Each write now changes an account and a total in its own transaction. That serializes the saves of all tenants, so a gateway runs one at a time, in turns by tenant.

Counting the stored bytes is not enough. etcd keeps each replaced value for `--history-retention`, so one dashboard of 64 KiB that is saved 50 times a second holds 390 MB per gateway.
Writes therefore have a second budget, which the leader releases after compactions. Counting writes, and not replaced values, lets every deletion succeed.

The dashboards of an earlier release are counted at their tenant's next write. Until then they do not grow.

## Cost

The reference workload at 100,000 events a second for 15 s, on 4 cores of a busy machine. CPU seconds per million events, in alternating runs:

| gateways measure the claims WALs | before the change | after |
|---|---|---|
| Every second, in the first version | 9.45, 8.29, 8.82 | 10.99, 8.92, 9.62 |
| Every 10 s | 9.46, 8.37, 10.18 | 9.77, 9.49, 9.14 |

The runs vary by more than the change can cost: roles that it does not touch also rose in the first row. The polling is a fixed cost for each gateway, and only claims
without charges depend on it, so it was slowed anyway. The one steady difference is the deduplicators' 0.02 s for the calls with charges.
