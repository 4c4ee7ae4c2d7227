# Admission: one quota over many gateways

## Problem

A quota must hold within 10% whether a tenant uses one gateway or thirty, and a tenant under its quota must never get a 429. A
request's event count is known only after decoding, yet a tenant that ignores `Retry-After` must cost almost nothing to refuse.

## Options

| option | result |
|---|---|
| Quota/N on each gateway | Not built. A tenant on one of N gateways gets 1/N of its quota. With 2 MB/s over 100 gateways, each has 20 kB/s against 1 MB batches, so compliant tenants are refused |
| Ask a central bucket for every request | Not built. It is exact, but doubles the HTTP calls at 100,000 requests/s |
| Lease a *rate* by demand, once a second | Not built. A gateway with no lease must guess, and a share smaller than one request can only be used through debt, N times over |
| Lease *tokens* from a per-tenant owner, and ask before refusing | Chosen |

Token leases become the central bucket when tokens are scarce, which is when exactness matters, and need almost no calls when they
are plentiful. The only error is the tokens that gateways hold, which is capped at about 10% of the burst: 5% divided evenly and 5% by rate.

## Figures

From the simulation in `internal/ingest/quota` (30 gateways, 3 ms round trip, Poisson arrivals that ignore refusals), over 10 s after
the burst is spent:

| quota (events/s) | offered | request size | gateways used | admitted / quota | refusals decoded in vain |
|---|---|---|---|---|---|
| 20,000 | 3,000,000 | 250 | 1 | 1.000 | 0.2% |
| 20,000 | 3,000,000 | 250 | 2 | 1.000 | 0.5% |
| 20,000 | 3,000,000 | 250 | 30 | 1.000 | 9.5% |
| 1,000,000 | 3,000,000 | 250 | 30 | 1.001 | 15% |
| 1,000, burst 100 | 500,000 | 250 | 30 | 0.975 | 5.9% |

- Tenants at 25-85% of their quota got no refusal, also with requests larger than quota/30.
- 3 million events/s inside a quota of 5 million took 3,207 lease calls for 239,568 requests.
- With the owner down, a tenant over its quota got 0.998, 0.996 and 0.906 of it through 1, 2 and 30 gateways.
- On real sockets, 32 connections retrying at once for 6 s against a quota worth 160,000 events got 159,250 through one gateway
  (242,371 requests) and 159,750 through three (316,895 requests).

## Decisions

- **Check at the headers, charge after decoding.** Admitting every request that sees a positive balance and charging afterwards lets
  all concurrent requests through at once. So the charge can still refuse, and the header check only predicts it from the last refusal.
- **Held tokens do not expire for a minute.** The first plan dropped them after 2 s. On paper, a tenant at 90% of a small quota that
  sends one request every 3 s then loses each prefetch and is refused.
- **An unreachable owner's successor takes its role at once.** The first version went straight to the local guess below. That refused a
  tenant inside its quota when a dead gateway's clients moved, and gateways with no lease each admitted the whole quota. The first
  request to another owner carries the age of the last refusal, which caps the new bucket; otherwise a flapping owner gives a burst each time.
- **Without either, use the quota less the others' last rate**, not one's own last rate. When a gateway dies its clients move, and
  the survivor's own last rate would refuse them.
- **A refused body is read and discarded.** Closing the connection is cheaper, but a client that is still sending sees a reset and no
  `Retry-After`.

## Known limits

- When the lease is smaller than a request, nearly every request makes a call: 1,298 calls for 1,372 requests at a quota of 20,000 on
  30 gateways, against 275 when they use one. The same holds over quota: 43,546 calls in 10 s in the fourth row, all to one owner.
- While only some gateways reach the owner, a tenant has two buckets.
- A debt is forgotten if the owner and its successor both lose their disks.
- A gateway that is cut off from the metastore while the others are not keeps its old list of owners, so some tenants have two buckets.

## A bucket outlives its owner

A tenant could use its burst again when the owner paused, because only debts were copied, and all of its debt went when every gateway restarted.

| option | result |
|---|---|
| A successor starts with an empty bucket | Not built. It would refuse tenants inside their quotas at every restart |
| Keep buckets in the metastore | Not built. Ingest must not wait for it, and it would take a write for each depleted tenant several times a second |
| Copy a depleted bucket to the successor and to a local file | Chosen |

A bucket is depleted if it lacks over a tenth of the burst and a second of the rate, so tenants inside their quotas cause no calls. A request of that size waits up to 50 ms for both
copies, since a pause could otherwise follow its acknowledgement. A report names the process that granted the tokens, which ignores it: two ledgers that lowered each other
would lose the refill of every round trip. The file has no metastore revision, because after a restore a higher one would make the ledger ignore every new quota.

## When a quota's owner does not answer

If the owner does not answer within 100 ms, the next gateway in the hash order takes its role. If only some gateways reach the owner,
a tenant can get twice its quota. If neither answers, each gateway admits what the others were not using at its last lease.
