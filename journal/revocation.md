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

## Other defaults

- **An omitted `retention`** first reset it to 30 days and deleted older events. Then it kept the longer value, against the contract that omitted limits take
  their defaults. Now it takes the default, and the stored events keep theirs. Refusing the request would have broken the contract too.
- **A tenant's UID** came from the cluster secret, the ID and the incarnation. A scripted set-up can repeat all three, and `zorvane ingest`
  then skipped files that the new cluster did not have. New tenants have a random nonce.
