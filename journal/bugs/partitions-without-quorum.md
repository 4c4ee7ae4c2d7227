# Partitions without quorum delay commits and raise every tenant's lag

Both were reproduced. No event was lost, and no answer was wrong. The designs below were not built.

## Two of four queue nodes die

A claims partition without quorum was replaced only on three live nodes. It now starts on two, with the third [excluded](../member-exclusion.md#partitions-on-two-nodes), which answers the first row.

| design | why not |
|---|---|
| Start the replacement on two members | The gate must hear all three, since two empty replicas look the same after two lost disks. The third would also stay unjoined, so one lost disk would halt the shard |
| Decide winners from the one remaining member | Its disk may be old, and new claims would have one copy |
| Commit every record as a deferred claim | The events stay invisible, and move from the queue into the metastore's entries |
| Refuse ingest | It turns a delay of durable events into a loss at clients with small buffers |

## The lag of a data partition without quorum

Fixed by [asking the gateways](../partition-outages.md). Gateways fail over to other partitions, so any tenant may have an acknowledged
record there. Its two copies can be on the dead members, so the third cannot prove that there is none, and a success of `wait_for_ingest`
would be a guess. Only a tenant that was created after the partition began to drain could be exempted. That helps no existing tenant.
