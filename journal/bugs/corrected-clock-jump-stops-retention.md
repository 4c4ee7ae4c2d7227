# A corrected forward jump of the clocks stops retention and scheduled merges

- **Found by** an independent model tester who checked a record of requests against the promises.
- **Symptom:** the clocks of the metastore and the controller were a year ahead for 8 s. Afterwards, 10 of 10 new events with a retention of 20 s still existed
  after 121 s, and 22 requests were in 22 files. Without the jump, none was left after 56 s, and there were 4 files. It outlasts restarts, and `zorvane status` lists no problem.
- **Cause:** the clock log takes the median as it is, and `AppendTick` raises each tick to the time of the previous one. So every later commit has the wrong date until real time reaches it.
- **No rule on wall times fixes it.** The controller reads the same values in two histories: a forward jump that is corrected, and a year of downtime followed by a backward jump, as when a machine's
  clock is reset. In the second the ticks are correct, so any rule that lowers them in the first makes events expire earlier in the second.
  - Lowering ticks to the current reading dates events by the wrong clock, so they can expire as soon as it is correct again.
  - Lowering them no further than the expiry time is not safe either. After downtime that time lags, and then gains 1/64 of the elapsed time and a minute per election. Events would expire early by as much,
    about 11 hours of 30 days. Today a backward jump shortens only the retention of [events stored during it](clock-jump-expires-early.md#a-backward-jump-that-is-corrected).
  - Dating new ticks lower than earlier ones has the same effect on the new events.
- **Fix:** each tick has [a second date](../commit-age.md), on a scale that never gains on elapsed time.
- **Test:** `TestClockJumpsNeitherHastenNorStopExpiryAndMerges`.
