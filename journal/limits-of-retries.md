# Retries that stay wrong

Each case was listed somewhere as a loss or a duplicate. This says for each whether a server could do better. Where two histories look the same, the cluster stores the event, unless a deletion forbids it.

## No server could

| case | the two histories |
|---|---|
| A late retry meets a file without an intact copy, which an operator restores later: stored twice | At the retry, a file that will return looks like one that never will. Dropping the retry loses the events in the second history, and deferring it hides them for good |
| A Collector with a full queue takes half of a request without `log.record.uid`, and merges that half with other records: stored twice | [Equal records without IDs in another request](event-ids.md#retries-that-cannot-be-recognized) are also what a second sender produces |
| An event with the time and the ID of a deleted one is imported again: dropped | It has the bytes of a retry, which must not bring the event back. Another ID imports it |
| An untimed ID is reused shortly after the window: dropped | It has the bytes of a retry whose claim must outlast an outage of unknown length. So the window is a lower bound |
| A tenant above its share of content keys regroups a retry: stored twice | Claims are finite, so the server either refuses the request or omits its keys. A default that nobody chose must cause no 429, and the reply says `request` |
| An unregistered gateway acknowledges events, and dies with two members of the partition: the lag omits them | No live node knows of the gateway or of its appends. The catalog sees the same as if it had never started |

The upper bound of the window has two causes. A controller that is paused while it moves claims adds a window. A fingerprint has its time only to 9 minutes, and rounding that inward would miss every erased ID under a shorter window.
So the manual says that an untimed ID can be reused after three windows and 10 minutes.

For the last case, either promise could go instead. The catalog could delay all tenants whenever a partition has no quorum, which is what [the reconstruction](partition-outages.md) removed. Or a gateway whose saved view is
older than the expiry of its record could refuse events until it registers, which stops ingest after a long power cut until the metastore is back. Each would make a common fault worse for the sake of a triple one, and the events are not lost.

## A server could, and this one does not

| case | what it would take |
|---|---|
| A `create` action is resent with another time after a loss of claims: stored twice | Files are found by time, so each such event would have to be searched in every file of the window, or in an index of all IDs |
| A resend under a lowered retention, and then a raise: stored twice | [Tombstones for single rows](sent-hashes.md#soft-deleted-files) |
| An OTLP request with about 400,000 distinct names gets 413, and a Collector drops it | Nothing is acknowledged, and the reply names the cause. Further names could go to `_overflow`, but its items are charged too, and one event of 32 MiB can have over 2 million. So that would move the limit and not remove it, and the fields that a rule sees would depend on the other events |
