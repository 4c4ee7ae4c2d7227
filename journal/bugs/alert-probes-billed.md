# The alerts' waits for ingest were billed

- **Found by:** An independent model tester of inputs like those of public bug reports.
- **Symptom:** A tenant with one rule had as many queries of the table `""` as of `logs`.
- **Cause:** A probe was an ordinary query of the tenant.
- **Fix:** It is marked `IsProbe`, and a coordinator does not bill it.
- **Cost:** None. A worker of the previous release still bills it.
- **Test:** `TestQueryOfSeveralAttemptsIsBilledOnce`, and each probe of `TestSimulatedRule`.
