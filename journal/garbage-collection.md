# Garbage collection, retention and repair

## Problem

Deleting an object is the one step that cannot be fenced or undone. An uploader, a query or the controller itself may be paused for any time, and a clock may be
wrong by months. Yet nothing may leak. The choices below were reasoned, then checked by simulation.

## Orphans

Deleting unreferenced objects by age loses data when a paused writer commits afterwards. So an object's name carries a lease that its commit compares.
An object moves from a live lease to an entry to a garbage record, and never back. The collector reads those three in the same order, so it sees a moving object
in at least one. Every fact that it relies on stays true, which makes a deletion correct even if the controller is deposed before it runs.

The rule has one hole: to a new metastore, a whole old bucket is orphans. A marker object with the cluster's storage ID closes it.

## Replaced objects

| option | problem (arithmetic) |
|---|---|
| No record; treat them as orphans after a delay | It cannot tell which backups name an object, and each new controller starts over |
| A key per object | 150 packs/s is 13 million keys a day while a backup holds them |
| **A key per swap, with each object's first revision** | 3.7 keys/s |

Keeping everything replaced since the oldest backup would keep every tier of every event for hours. With the revisions at which an entry was added and deleted, only
the objects that were live during a backup are kept.

The grace period for queries runs on the controller's monotonic clock, from when it first saw the record. A new term restarts it, which only delays deletion.
Waiting for a dead endpoint would stop collection, so its copies are left behind as orphans for the sweep.

## Dating revisions

A tick per 2 s would be 1.3 million keys a month. Dropping a tick only makes dates later, so ticks are thinned to 1/64 of their age and the log is one value. A test
keeps 20,000 ticks in under 800. The cost is that an event may outlive its retention by 1.6%.

## Simulation

`internal/controller/maintenance/protocol_simulation_test.go` runs the real swapper, collector, planner and index as coroutines against a model of the two stores. It has two
writers, two controllers with lagging indexes, four concurrent compactions, queries and backups. A seed chooses pauses, lease expiries, elections, and transactions that
time out and are applied before or long after. After each change, every committed row must be in exactly one live file, and every entry and backup must have its objects;
so must each running query. After the faults end, no object may remain without an entry.

3,000 seeds of 5,000 faulty steps pass (`-seeds 3000`, 92 s); the default is 150. It found no defect in the protocol. To show that it can, each safeguard is disabled in turn:

| disabled | violation, found within the first few seeds |
|---|---|
| lease comparison | an entry's object was deleted |
| swap comparison | duplicate rows |
| index sync before judging orphans | an entry's object was deleted |
| backup records | a backup's object was deleted |
| garbage records | a backup's object was deleted |
| grace period | a running query's object was deleted |

Retention, repair and restore are not in the model. The first two, and the suspension that follows a restore, have tests against a real etcd.

## Repair

The listing that finds orphans also finds lost copies, so there is no second scan. Compactors [run the listings and copies](storage-jobs.md). A surplus copy, as on an endpoint that returns after its objects were copied elsewhere,
is kept until the object dies: deleting it could race with a paused controller's repair, and that deletion would not be safe without a fence.

## Expiry time

See [the age of a commit](commit-age.md).

## A store that restarts

An `object-store` node cannot tell whether its disk was emptied or rolled back. At each start it creates an object under `starts/`, and is unready until that is gone.
The controller looks for those every `--sweep-interval`, lists all endpoints, and deletes the object once every copy is restored: those of backups and of
uploads that are not committed yet too. A store that held a lost object stays unready until that is restored or expires. A status request also starts a listing, unless one is recent.
