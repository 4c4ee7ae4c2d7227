# The drop rule `level:debug` dropped errors

- **Found by** a test with inputs like those of public bug reports. An earlier test of the web UI had seen `level:error` find events that the chart draws as "other".
- **Symptom:** `level=error msg="invalid filter level:debug"` and `ERROR Startup failed with level=debug` were dropped.
- **Cause:** in an event without a level field, the term also matched its own text, and a member `level` of any field. `event_level()` took the first pair `level=` of any line.
- **Fix:** in [version 2 of searches](../search-versions.md), the term equals a comparison with `event_level()`, and a line whose header states another level has none.
- **Cost:** none on the reference logs: `level:error` took 0.46 to 0.56 ms against 0.64 to 0.73 ms, in three runs each of `BenchmarkAttributes`. Levels inside lines were not measured.
- **Test:** `TestLevelTermMatchesTheOneLevelOfAnEvent` and `TestSearchDeletionAndDropRuleAgree`.
