# An empty queue node stopped ingest while the metastore was down

- **Found by** a fault run, once. Reproduced at the first attempt: stop the metastore, restart all queue nodes, and empty one disk.
- **Cause:** after a restart of all three members, each needs the answers of both others. The empty node had no saved view, so it knew neither its partitions nor its peers' addresses, and could not answer. Nodes
  copied views only by asking, and it knew nobody to ask. Ingest resumed 3.5 s after the metastore had returned.
- **Fix:** while the metastore is silent, each queue node offers its view to those that have none. The empty node then has what an old copy of its disk would have had, which the rejoin check already allows for.
- **Rejected:** answering "I have no log" for any unknown partition. The node still could not reach its peers, or catch up.
- **Left:** if two disks are empty, and the third node's view predates the activation of a partition, that partition continues from its one log without reporting a loss. Two old disks do the same.
- **Test:** `TestQueueRestartsWithAnEmptyDiskWhileTheMetastoreIsDown`.
