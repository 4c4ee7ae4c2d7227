# A rolling restart of the query workers failed running queries

- **Found by:** independent tests of the clients and of the operator's tools.
- **Symptom:** Three workers restarted in turn, each after `check-stop`. A quarter to a half of the queries that took 25 to 40 s got 503 `node_unreachable`.
- **Cause:** A gateway chose three workers at a query's start, and tried each once. A query that followed the order of the restarts ran out of them, although the first was back.
- **Fix:** A stopping worker ends the queries that outlast its drain with `query_worker_stopped`. The gateway then chooses again among the others.
  A crash still counts as an attempt, so a query that crashes workers cannot do so forever.
- **Cost:** None measured. A moved query still starts from the beginning.
- **Test:** `TestQueryOutlastsTheRestartsOfAllItsWorkers`.
