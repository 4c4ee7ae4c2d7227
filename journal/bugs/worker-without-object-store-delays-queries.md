# A query worker that is cut off from only the object stores delays its tenants' queries

- **Found by** an independent model tester who checked a record of requests against the promises.
- **Symptom:** one of three workers had its packets to the object stores dropped. 4 of 9 tenants waited 39-44 s for each query that read an object, or 16-19 s with one store, and `zorvane status` listed no problem.
  The answers were correct. `cda77a7` takes 39-42 s. If the worker is cut off from all nodes, each query takes under 1 s.
- **Cause:** `routing.Call` leaves a slow call alone while its worker answers probes. It moves on after `object_store_unavailable`, which takes several attempts of 10 s.
  That refusal does not lower the worker's health, and neither probes nor readiness cover the stores.
- **Rejected.** These options were reasoned about, not built.
  - Failing the probe: when the stores stall for everyone, all workers would fail it, and calls would be abandoned after 5 s. Today such a stall costs only time.
  - Avoiding a worker after its refusal: the first query waits as long as now, and so does one each time that the worker is tried again. A client that gives up after 30 s never sees the refusal.
  - Repeating every slow call on another worker: it doubles the work of large queries, and adds to an overload.
- **Fix:** the node [compares its view of the store with a catalog's](../store-links.md), and gives up its work if only it fails.
- **Test:** `TestNodesWithoutTheObjectStoreGiveUpTheirWork`.
