# The status looked whole without its stopped nodes

- **Cause:** a node that shut down cleanly left `nodes`, so that a scale-down is no error. With 8 of 20 stopped, the Cluster page showed 12 of 12 ready. Object stores
  were in no list. And `unreachable_gateways` named a gateway only while it still had its lease, and the Usage page ignored that member.
- **Fix:** `stopped_nodes` and `unready_object_stores`, and the warning `nodes_stopped` unless the node was drained. `nodes` is unchanged, since `check-stop` and scripts count it.
  `unreachable_gateways` has every known gateway whose counts are missing.
- **Also:** a stopped query worker kept its position in shards for a minute, like a crashed one, so a tenant whose whole shard had stopped got 503.
- **Tests:** `TestPagesShowMissingNodes`, `TestStoppedWorkersLeaveTheShardAtOnce`.
