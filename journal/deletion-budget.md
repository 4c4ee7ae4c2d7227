# The budget of a deletion's condition

## The problem

Compactors and writers evaluate a deletion's condition for every tenant. Its only guard was the count that admits it, which skips rows that are already hidden, quarantined or behind a lowered retention.
An independent test made a writer take over 4 GiB for 0.8 MB of events, and kept another tenant's deletion waiting for over 180 s. A condition that passes its count honestly held a compactor's core for 105 s.

## Options

| option | why not |
|---|---|
| Fail a scan at the tenant's `query_memory_bytes` | The deletion is already in force. A scan that always fails would stop its erasure and the table's compaction for good |
| Treat a row whose evaluation exceeds the memory as no match | Roles have different limits, so a hidden event could reappear at its rewrite |
| Count the hidden rows too | It closes one of three ways past the count, and leaves honest costly conditions |
| One pool from which scans reserve as they go | A scan could not tell its own excess from contention, and waiting in the middle of a scan deadlocks |

## The choice

A row's match does not depend on other rows, so memory can be traded for time. A scan gets one of 16 equal grants, of which a tenant has at most 8. An attempt that exceeds its grant is repeated with a quarter
of the rows, and from 1,024 rows down in the node's one large grant. Only a single event that exceeds that grant fails. A row that an older deletion matches is not evaluated again.

The scan yields its tenant's slot about every millisecond. The first draft released the slot and acquired another, as searches did. But a merge that takes the slot keeps it for seconds,
so a scan would get a millisecond for each merge. `Slot.Yield` competes without leaving the queue.

Yielding is not enough, because a job commits only as a whole and holds a job slot. So the controller moves the merges of a tenant with a covering deletion into jobs of their own, and sends a compactor at most four of those for one tenant.
They take no shared job slot, and half of the memory for files.

## What is left

Another tenant's deletion still waits at `shared_packs` until the slow tenant's files have left the packs that both share, which takes the condition's time on those files.
A job whose condition outlasts the job timeout of 15 minutes is repeated, in halves down to one merge.
