# The age of a commit

Retention and scheduled merges need the age of a revision. It came from the median of the metastore members' wall clocks, limited to 65/64 of
elapsed time plus a minute per election. A jump of all clocks [expired events early](bugs/clock-jump-expires-early.md), and a corrected one
[stopped retention and merges](bugs/corrected-clock-jump-stops-retention.md). A jump cannot be told from downtime, so each limit only moved the error.

## Decision

Ages are differences of the *cluster time*, which advances only with monotonic clocks. The controller saves it every 2 s, before any tick that it dates.

| question | choice | rejected |
|---|---|---|
| Time between terms | Every catalog reads the saved time every 2 s, and a new controller adds how long it has known that value. A failover loses at most 2 s | Counting only terms loses each election and load of the index, so short terms would never expire anything |
| Each catalog keeps its own count | No: it counts from the last saved value only | A standby that is ahead of the controller would age the controller's ticks too fast |
| Restarts on one machine | They count as downtime | The boot ID and the time since boot would cover them, but clones of a virtual machine share the ID |
| Days | A tick also has the wall time. It names the day in the storage report, and aligns merges. It is read as no later than its age allows, so a jump can only make a merge early | With the cluster time alone, the report of a cluster that stops at night would be weeks behind |
| Credit for downtime | It lowers the times of the ticks before the downtime, by at most what the wall clocks show and the operator states | Advancing the cluster time would also age the events from after the downtime |
| `retention_behind` | Only while live events are an hour overdue | The log keeps every downtime, so a warning based on it alone would never end |

## Upgrade

The cluster time continues the record `expiry-time`, so the ticks of both earlier releases keep the age that they had, less up to 30 s since its last
write. Ticks that are later than that record, as after a corrected jump, get the age 0.

On the released binaries, events with a retention of 100 s that were 40 s old at the upgrade expired after 124 s (`cda77a7`, with a stop of 9 s) and
129 s (`4c553fa`, rolled, with a rollback of the catalogs in between). Taking the wall clock instead would let one wrong clock expire everything during the upgrade.

Until the version is raised, the controller writes the old log too, and reads the ticks that an old controller has added. The members
keep their clock service for that long, because an old node takes a member without it for an external etcd.

### A rollback expired events early

An old controller lets `expiry-time` catch up with the wall clock, by a minute per term and 1/64 of its running time. The ticks of the new log lag by the
downtime and by up to 30 s, so after the second upgrade they were too old by what it had caught up. With 15 s of downtime and a rollback of 6 s,
events with a retention of 70 s expired after 41 s.

The controller now saves its time in `expiry-time-2` too, last. The difference of the records is what an old controller has added, and counts toward an age only as far as the tick's wall time confirms it.
A crash between the writes costs 2 s of age. Rebuilding the log from the old one was rejected: it loses all age of the ticks from a forward jump, and an idle cluster gives no sign of the rollback there.
The test is `TestRollbackAfterDowntimeMakesNoRevisionTooOld`.

## Left

A monotonic clock that runs fast, as while NTP slews it, shortens retention by the same fraction.

## Tests

`TestAgeIsBetweenTheUptimeAndTheTrueAge` simulates jumps, stops, crashes and terms of one reading. `TestClockJumpsNeitherHastenNorStopExpiryAndMerges`
and `TestCreditOfDowntimeExpiresOnlyEarlierEvents` run real processes.
