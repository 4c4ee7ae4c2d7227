# Loki times in seconds or milliseconds were dated 1970

- **Found by:** An independent model tester.
- **Symptom:** A JSON push with the time `"1799999940"` was accepted, and dated 1.8 s after the start of 1970, where no search of recent events finds it.
- **Cause:** Every integer was read as nanoseconds. Loki does that too, but then answers 400, "timestamp too old" (grafana/loki issue 3490), so the sender notices.
- **Fix:** In JSON, an integer that is a time of the last 20 years in seconds, milliseconds or microseconds is read in that unit. A 400 was not used, because agents drop the whole batch.
- **Cost:** Nanoseconds from a clock that was never set are misread in three short ranges within the first 21 days of 1970. A keyless push in whole seconds no longer identifies itself.
  An independent model tester found its retry stored twice. That stays: `cda77a7` and this release both store 10 rows for two equal pushes of 5 whole-second times in nanoseconds,
  and the earlier fraction came only from the wrong unit. Taking such a push for a retry would lose equal lines that were sent within one second.
- **Test:** `TestRecentJSONTimeMayHaveAnyUnit`.
