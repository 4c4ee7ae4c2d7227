# Health signals

## Problem

Three object stores were emptied one at a time, each after the last was ready and `zorvane status` had passed. Both signals passed
within about a second of each restart, and packs were lost. A store was ready once it listened, and the controller listed the stores every 20 s.

The other checks that could not fail:

| signal | passed although |
|---|---|
| `zorvane status` | a store was frozen; objects were lost; a backlog was stuck; retention or compaction always failed; no compactor had ever started; a draining partition had no leader |
| `lost_objects`, `degraded_objects` | every copy was unreachable, since an object with a copy on a store within `--repair-delay` was skipped |
| `corrupt_files` | the file was still corrupt: the gauge dropped before each retry. A scrub that could not repair raised only a one-hour warning |
| `zorvane verify` | requests were quarantined, or it compared the bucket with an empty metastore |
| `ZorvaneCommitsStalled` | one partition was stuck while others committed |

Repair also ignored `backups/`, so replacing every disk in turn destroyed the backups and the change log.

## One list

The gateway computes `problems`. The CLI and the Cluster page only show it. A controller that does not answer is itself a problem: unknown is not healthy.

## How a store learns that it is complete

| option | verdict |
|---|---|
| Register stores in the metastore, and let them ask the controller | Not built. Stores have no `--metastore`, so the safe behaviour would depend on a new flag. The status could pass between the start and the first call |
| A flag file that says "this disk was complete" | Not built. A rolled-back disk has it too |
| A marker object that the store creates before it listens, and the controller deletes | Chosen. It needs no setting, and the status and `/readyz` read the same fact |

In the test of 12 packs, a wiped store passed `/readyz` after 4-6 s, and the status after 2-3 s, because a status request starts the listing. The costs are one
listing of an empty prefix per endpoint every 5 s, and that a new store is unready until the catalogs have it.

An upload can precede the wipe and be committed after the listing. Waiting for all upload leases to end would be exact, but adds over a minute to
every restart. The controller copies uncommitted uploads instead. That misses one case: an upload that had reached the wiped store, and was still in
flight to the other throughout the restart and the listing. Such an upload [now fails](bugs/upload-through-store-wipe.md).

## Age of a backlog

A size cannot tell busy from stuck, and record times would come from other machines' clocks. The controller samples end offsets on its
monotonic clock, and reports the age of the oldest sample that is not trimmed. It is a lower bound, so it raises no false alarm. A new
controller starts at zero, and so misses a stuck partition for 30 s.

## Wrong guesses

- The first version reported every store as unready until a new controller's first listing had ended, which hid the one that had restarted. That state is now `objects_unchecked`.
- A disk can be emptied under the running process, which then answered `NoSuchBucket` for ever. It now exits, and its restart creates the marker.
