# A long merge task starved its tenant's other scans

- **Found by** a join with one frequent key and a further condition, beside other queries of the same tenant, on workers with one CPU slot.
- **Symptom:** a query that takes 2 s by itself made no progress in 88 s, and a count that takes 20 ms none in 5 s. Other tenants were not delayed.
- **Cause:** work that has yielded its slot precedes every long query of its tenant, so that a row group is finished before another starts. That had no time limit, and
  a join is one computation. So the due time that the join lost with each turn had no effect.
- **Fix:** a computation has that precedence only for its first `turnTime`, and then competes by its query's rank.
- **Test:** `TestLongComputationDoesNotStarveTheTenantsOtherScans`.
