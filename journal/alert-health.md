# Alerts that never fail silently

Independent tests showed that a rule could stop for good, merge rows, resolve a running incident after an edit, and drop 203 of 750 firings after a webhook's outage of a minute.
Nobody was told of any of it. The aim was one invariant: the receiver gets the transitions of a run without faults, or is told that it has not. Options without numbers were rejected on paper.

## Telling the receiver

| option | result |
|---|---|
| A separate member of the state | A gateway of the previous release would discard it in a rolling upgrade, and leave the alert firing at the receiver |
| One alert for each cause | Five instances that can flap, in a state that may be full |
| **One reserved instance** | Built. The previous release resolves it like any row that is gone. Its snapshot is the greatest integer, so no deletion waits for it |

It has the rule's `alertname` and labels, so that existing routes and silences apply. Its text is fixed, since an error message can quote an event. It is not resolved before its firing is
delivered, which bounds its number while a receiver is absent. Its times are ends of windows: the wall time could be after the end that the previous release gives it, which an Alertmanager refuses.

A tenant beyond its share of the metastore cannot store the alert that would report that. It is sent unstored in that one case. The simulation then found its price: if the rule moves, the
next owner does not know it. A new owner therefore reports its own lateness before it catches up, which resolves the same labels.

## Waiting instead of dropping

A result that does not fit is discarded, and its window is run again once half of the backlog is delivered. Keeping the result would hold up to 4 MiB for each waiting rule.
The first version reported `undelivered_count` 0 between the last delivery and the catch-up, so the script that showed the bug stopped at 450 of 750. The count now includes what is withheld.

Waiting without a limit would let a receiver that refuses every resolution stop the rule for good. So a backlog is dropped if the receiver has accepted the health alert, and nothing else for
5 minutes, and the rule is 120 runs behind.

A waiting rule would also hold back its tenant's one progress value, and after a move every other rule would repeat hours and report a skip. A rule that is 5 minutes late stores its own position.

## Where a rule resumes

Storing each window's end would be 333 writes a second at the benchmark's size. It is stored with each transition, and after an edit that raises `every` or `delay`. The progress is a due time,
which means another window under another `delay`, so a rule remembers the delay that it replaced. Missed windows are evaluated with the new definition: the old one may be the cause of the backlog.

With every run made, a rule whose queries take longer than `every` would settle at 120 runs behind, skip after each result, and so never reach its `for`. It goes on in the present instead.

## Deletions

| option | result |
|---|---|
| Send an undelivered alert without its labels, as before | Routing fails, and a receiver that had the firing sees a second alert |
| Count the hour from the tenant's last deletion | A job that deletes users in sequence would never let it end |
| **One deadline in the state for each deletion that an instance predates** | Built |

For other tables' history, a snapshot for each table in the tenant's record would have changed the metastore's check, the controller's stage and a format that older nodes rewrite.
Advancing the instance's snapshot past unrelated deletions changes none of them.

## The simulation

`TestSimulatedRule` runs real evaluators on a fake clock, against a fake metastore, workers and receivers. It compares what the receivers get with the true incidents, not with a second run, which would share
a bug without a fault. Half of the seeds have only faults that end within 120 runs, and there a report of a loss is a failure too. 2,000 seeds passed, in 120 s on 3 cores.

Each old bug was put back as a small change of the new code:

| bug | failing seeds of 100 |
|---|---|
| The state is not read again after a failed write | 20 |
| A group key from a subquery is a value | 100 |
| An edit goes back to an earlier window | 32 |
| An edit discards the missed windows | 31 |
| A catch-up steps by half of `range` | 41 |
| `for` counts across windows without a result | 3 |
| A full state drops instead of waiting | 2 |
| A deletion strips undelivered labels | 12 |
| Failed and skipped windows are not reported | 23 |
| Five minutes without a result are not reported | 3 |
| Rows beyond the limit are not reported | 2 |
| A drop is not reported | 7 |
| A replaced destination gets no resolution | 32 |
| An active instance keeps deleted labels without a limit | 1 |
| Erasure runs only after an evaluation | 1 |

The first version missed four of these in 100 seeds: the first, the sixth, the eleventh and the last. Frequent edits and moves restarted a stuck rule before the check, and one report of a drop excused every earlier
loss. It now has seeds with rare and long faults, and one fixed sequence at the end. The rarest bugs also have a test of their own, since CI runs only 40 seeds.
