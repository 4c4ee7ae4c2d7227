# The main job at a quarter of the size

## Question

On [one machine](where-the-time-goes.md), all but the first load of dashboards passed. There the network is loopback, every process has the same
processor, objects come from one page cache, and a lost zone is a set of paused processes.
**Do fan-out over many workers and stores, hosts of unequal speed, a real network and a partitioned zone break what passed there?**
A smaller cluster cannot answer it: with fewer than two gateways, queue nodes and query workers in a zone, a zone's loss is the loss of one node.
A quarter of the full load then gives each machine the load that it has at full size.
