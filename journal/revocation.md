# Revocation without the metastore

A gateway serves from its last view so that ingest survives the loss of metadata quorum. One that was cut off during a revocation therefore
accepted the key with no time limit. It cannot tell "no quorum anywhere", when nothing can be revoked, from "only I am cut off".

| option | result |
|---|---|
| A view expires | Ingest stops without quorum |
| Usage and dashboards need a confirmed view | Ingest is still open, and the UI loses its dashboards in the outage in which they are needed |
| The revoking gateway pushes a deny list | Misses a gateway that is down, and restarts from its cached view |
| Nodes copy newer tenants and keys from each other, and the revoking call pushes and reports | Built |

Every role has a view, so a gateway that can append reaches queue nodes that can tell it. What remains is a side of a partition on which
every node missed the revocation, and the call has named its gateways and workers.

- Only tenants and keys are copied. The watch cannot continue on such a mixed view, so the node reloads when it reaches the metastore again.
- The first draft adopted any newer revision. A reload raises the revision, so two idle nodes would have made each other reload for ever.
  Equal contents are now ignored, and a node polls only after its watch has missed a probe.

## A revocation is a record, not an absence

Four bugs had one cause: a revocation only deleted the key, so nothing could tell a revoked key from a new or a stale one. It now writes a tombstone,
outside `config/`, so views do not grow. A tenant keeps 1,000. A limit by age was rejected, since it would depend on a wall clock and not bound a burst.

### The side that is cut off

It cannot refuse the key, but it cannot commit either, so the writer checks the tombstone. The hard part is the order: events that were
acknowledged before the revocation must be stored, and the two sides share no event that orders them.

| option | result |
|---|---|
| Withhold all records of the key whose view precedes the revocation | Every record precedes it, also the legitimate ones of the whole outage |
| Every record has its key, gateway and revision, and the tombstone lists the unconfirmed gateways | Needs a second write that races with the writers, costs every request, and still withholds the events before the revocation |
| Compare the receipt time of every record with the tombstone's | A healthy gateway whose clock is ahead would lose its last events at every routine rotation |
| Mark a record only while its gateway's watch is silent, and compare times only for those | Built. Other records cost one atomic load |

- In three alternating runs on a shared machine, a request of one event took 14.1, 13.8 and 14.8 µs without the check, and 13.8, 12.9 and 15.7 µs with it (`BenchmarkIngest`).
- Two wall clocks decide, so the record is quarantined and never dropped. A clock that is ahead withholds too much, which the status reports and `key release` undoes.
  One that is behind stores too much, as before.
- A watch counts as silent after 2.6 s, so the call's wait rose from 2 s to 3 s. It also waits when the call to a gateway with a lease fails at once.
  Every request that such a gateway accepts after the reply is then marked.
- A withheld record claims nothing, so a retry with a new key is stored. The catalog does not count it, or `wait_for_ingest` would fail until an operator acts.
- Not covered: reads on that side, and a marked request of the bulk path whose payload was unreadable at its commit and is replayed later.

Withholding made quarantine a bulk state, which it had never been. A test by a model, with 150,000 to 400,000 requests of one event each on a cut-off side, found:

| defect | fix |
|---|---|
| One read of 65,536 records gave an entry of 8.9 MB with a tenant ID of 60 characters. etcd refused it, and the writer repeated that commit without end | A cycle has at most 16,384 records, divided among its partitions. Counting only marked records would miss deferred claims, which are decided later |
| `key discard` took one swap per record of a large entry, and removed about 13,000 in 20 s | One swap stages all records of a pack: 200,000 took 0.4 s |
| The move out of a shared pack read each record with its own request | One read of their span |
| The writer logged an error per record, 110 MB in all | The controller's warning is the only report |

With the bound, a writer started and drained 150,000 such requests of a valid key in 1.23, 1.29 and 1.41 s. Without it, in alternating runs, that took 1.19, 1.45 and 1.33 s.
Other tests shared the cores, so these runs show only that the cost is small.
`key release` still takes a pack and a swap per record. It stored about 230 a second on four shared cores.

### Saved views

A node confirms once its view with the revocation is synced, and the revoking gateway checks itself too. Deleting a view that cannot be saved was
rejected: that gateway could then not ingest after a restart without the metastore.

### A rolled-back metastore

An earlier entry rejected waiting for a catalog, because ingest must survive their outage. But ingest needs queue nodes anyway, and they have saved views.
So a starting gateway waits until a queue node or a catalog has read the store. Two more cases of this kind came from reading the code:

- A gateway with its disk took the older view too, since only queue nodes are bound to a cluster and may halt it. It now waits again if a load brings back a key.
- The rolled-back store's revision passes a saved one after a few registrations and lease expiries. A queue node now also halts a store that has a key which is older
  than its saved view and missing from it.

That evidence assumes that a hash belongs to one tenant, which a gateway checked before the transaction. Two concurrent creations both passed, and revoking one key removed
the hash from the views. The next queue node that restarted took the other key for a revived one, and halted the cluster. The check is now inside the
transaction's retry loop, guarded by one of 256 markers. One marker would make unrelated creations conflict, and an index by hash would lack the keys of earlier releases.

A queue node with an empty disk has no evidence and still counts. If it is the only other node that runs, the key is accepted until another starts.

## Other defaults

- **An omitted `retention`** first reset it to 30 days and deleted older events. Then it kept the longer value, against the contract that omitted limits take
  their defaults. Now it takes the default, and the stored events keep theirs. Refusing the request would have broken the contract too.
- **A tenant's UID** came from the cluster secret, the ID and the incarnation. A scripted set-up can repeat all three, and `zorvane ingest`
  then skipped files that the new cluster did not have. New tenants have a random nonce.
