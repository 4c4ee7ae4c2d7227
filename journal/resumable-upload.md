# Resumable upload

`zorvane ingest` must be safe to run again after an interruption, and must keep equal lines. The server deduplicates by idempotency
key and body for one hour, so the problem is which key each request gets, and where requests are cut. The options were reasoned
through; only the last was built.

| key | fails when |
|---|---|
| Random | Any rerun duplicates everything |
| Hash of the chunk | Equal chunks of one file, and equal files, lose events |
| Path and offset | A pipe has no path. A rerun after an hour duplicates everything. A file that has grown moves its last cut |
| Hash of the input so far | `echo done \| zorvane ingest` from cron is silently dropped. A slow pipe must be flushed by time, so its cuts differ between runs |
| Run ID and hash of the input so far, with a checkpoint of the cuts | Only the requests in flight, if the rerun is over an hour later |

The checkpoint also answers what content cannot: whether equal bytes on a pipe are a rerun or new events. They are a rerun only if
the last run with that first event did not complete.

- **Validation is local.** With 8 requests in flight, a chunk after a syntax error could be stored before the error comes back. Fixing
  the error then shifts every later cut, and the rerun duplicates them. So each chunk passes the server's own decoder before it is sent.
- **Each chunk has a record.** One record for the whole acknowledged prefix would be smaller, but a pipe's prefix could be compared
  only after it had been read and discarded. A live stream adds about 90 bytes per second instead.
- **The cost** is one goroutine that splits, validates and hashes: 165 MB/s, or 440,000 events/s. Skipping stored chunks is hardly
  faster, because they are validated too. Parallel validation was not tried.

Stopped by SIGINT, then by SIGKILL, then run to its end, an upload of 3 million numbered events stored each once.

## A new inode at the same path

The first version ignored inodes and skipped the first lines of a rotated file that equalled the whole earlier file. The second
started a new run for every new inode, so a log that `rsync` fetched every minute was stored every minute. Neither the path nor the
inode decides it, so the content does: the file is read once more up to the end of the recorded chunks.

| new file | taken for | wrong when |
|---|---|---|
| Exactly the recorded events | A copy | A job writes the same output every time. The command reports what it skipped |
| All recorded events and more, 32 or more of them distinct | A copy that has grown | The earlier file held only a start-up banner of that length, without times |
| Anything else | A new file | A copy of a file with fewer distinct events has grown, which repeats those |

A threshold in bytes was rejected: a heartbeat log of equal lines passes any. So was looking for the old inode in the directory,
which compression after rotation removes and an editor's backup file keeps.

## An edited file

Digests are chained, so one changed line changed the key of every later request, and the rest of the file was stored again. An editor that
writes a new inode, such as `sed -i`, made it the whole file. The digests cannot tell that from `copytruncate`, which must keep working unattended.

| option | why not, or why |
|---|---|
| Fail whenever a recorded chunk differs | Every rotation by truncation fails, and so does a job that overwrites its output |
| Unchained digests, with cuts that depend on the content | The unchanged events in the edited request are still stored twice, and equal chunks need a counter |
| A hash of every event, and send only the new ones | 24 MB of checkpoint for 3 million events, and the old version of an edited event stays stored without notice |
| **64 sampled hashes per request, and an error if enough of them remain** | 768 bytes per MiB. The user decides, since stored events cannot be changed |

The samples are the smallest hashes, so the stack traces that a log repeats in every request count once. A syntax error during the comparison
keeps the checkpoint: otherwise the edit would count as a new file once the error was corrected. The same comparison ends a loss: a truncated
file that began with an earlier first request, such as a banner, had that request skipped.
