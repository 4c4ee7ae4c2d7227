# The writer's cycle

## Problem

A writer owns several partitions and must commit all of its tenants in one pack, because etcd takes 3,500 one-key commits/s but
only 350 with a key per tenant. One partition's backlog, or one partition without a leader, must not delay the others.

## Decisions

**Records wait in the queue, not in the writer.** A streaming reader per partition would pay for many small replies and hold
seconds of data in memory. The writer instead reads each partition once per flush interval, and continuously only while a read
stops short of the end. A read that takes over 200 ms joins the next cycle.

**The quantum is in decompressed bytes.** A 32 MiB request of equal events is a few kilobytes in the queue, so a limit on queue
bytes alone would let one tenant make a cycle arbitrarily long.

**3 s between packs.** Freshness must be 5 s at p99, and the upload (p99 200 ms) and commit follow the wait. Measured at the
baseline: p50 2.1 s, max 3.7 s. Longer intervals give fewer small segments, but leave no room for one slow upload.

**Any doubt restarts from the committed positions.** A rejected commit, an expired lease or a changed assignment discards the
pipeline. That repeats at most four packs of work, and leaves one recovery path in place of one per error.

**Uploads overlap, commits do not.** Up to four packs upload at once, so one slow PUT does not stop encoding, but they commit in
order because each compares the previous position.

**A record that fails is isolated by bisection** and stored verbatim in the pack that passes it. A panic in the encoder counts as a failure.
