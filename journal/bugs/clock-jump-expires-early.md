# A jump of all clocks expires events early

Fixed by the third of these options: see [the age of a commit](../commit-age.md).

- A fixed margin covers the first minute only: the error grows with each election, and by 1/64 of the time.
- Holding expired files still hides them early, and delays every erasure.
- Dating commits by accumulated monotonic time is never early. It changes the clock log, and extends retention by all downtime, which looks like a jump.

## A backward jump that is corrected

- **Found by** an independent model tester who checked a record of requests against the promises.
- **Symptom:** the clocks of the metastore and the controller were a day behind for 95 s. Events stored after 90 s of that, with a retention of 900 s, existed for 831 and 830 s in two runs, and for 906 s without the jump.
  The bound that `docs/guarantees.md` gives for a forward jump of that duration is 62 s.
- **Cause:** logged times never decrease, so `AppendTick` dates every commit of that period by the last tick before the jump. The expiry time's limit stops a minute after the jump. From the correction on, it gains
  1/64 of the elapsed time until it has caught up. So the events start up to a minute old, and age too fast for as long as they exist, not only while the clocks are wrong.
- **Size, from the code:** a minute, plus one per election, plus 1/65 of the retention, but no more than the time between that tick and the commit. That is 73 s of 900 s, or 11 hours of 30 days if the clocks were behind for that long.
- **Rejected:** logging no tick while the median is behind the last one would date those commits at the correction, which is never early. But after a [corrected forward jump](corrected-clock-jump-stops-retention.md)
  no commit would get a date until the wrong time is reached, and the effect of that on every reader of the log has not been checked.
- **Test:** `TestClockJumpsNeitherHastenNorStopExpiryAndMerges`.
