# Release history

Each change in detail, as it was recorded at the time. Some fixes are of bugs that no release had. The [changelog](../CHANGELOG.md) has the upgrade steps and what users notice.

## After 0.2.0

These start at cluster version 3: late retries, default event identity, the budget of dashboards, the withholding of revoked keys' requests, the guard against old controllers, checkpoints of dashboards, the token index, sealed history, the exclusion of dead members, alerts, named tables, deletions, rules and billable usage.

### Changes

Ingest:

- An equal retry is stored once for as long as its events are kept, if its event times or the header `Zorvane-First-Attempt` show its age. Files hold about 9 bytes for each request.
- OTLP spans, and documents with an `_id` under `create`, are stored once in a regrouped retry without any setting. A span's key costs about 2 µs of CPU time.
- Each tenant has its own share of the claims. Only a tenant above it gets 429, or has events stored without keys.
- The reply headers `Zorvane-Deduplication` and `Zorvane-Omitted-Event-Keys` say which retries of a request are stored once. `/v1/usage` counts both.
- A request that repeats some event IDs of another no longer promises to appear whole. Each event appears once.
- `zorvane ingest` follows a contract instead of guessing whether its input is new, and stores a log entry of several lines as one event. It has `--source`, `--new` (with the alias `--again`), `--if-changed`, `--records` and `--decimal-separator`.
- `Authorization: ApiKey` is accepted, and the Elasticsearch API answers the set-up requests of Logstash and Filebeat. OTLP's `Span.type` is stored as `span_type`.
- Ingest takes about as much CPU as in 0.1.0, and less than in 0.2.0. `GOMAXPROCS` is now a maximum: most roles use fewer processors while their load is low.
- Files record how each event's key was made, so an untimed event with an ID is stored once after a loss of claims, even if its retry changes another field.
- TLS handshakes wait in the gateway's fair queue, so a flood of new connections no longer delays other tenants. Ingest to an unknown table needs a valid key before its 404.
- A partition moves from a writer that falls behind, and not only from one that has stopped.
- Gateways avoid a queue leader that replies late, and refusals take a bounded share of their CPU. A quota's used burst and debt survive the restart of gateways.

Queries:

- A dashboard's refresh scans only its new events, late ones included. Its partial results survive compaction, and a new query worker resumes from their checkpoints in the bucket. A dashboard's panels share their scans, and first loads wait in a fair queue, smallest first.
- A search for an ID or a rare word in a large table uses a token index. Compactors build it for existing files too, which reads them once. It adds 3% to the storage of logs, and 9% to that of spans. `--no-token-index` turns it off.
- Large groupings and joins are merged on all workers of a tenant's shard. An aggregation over a join on equal keys, or over a grouped subquery, is no longer limited to 5 million rows.
- `/v1/query` takes `params`, `progress` and `partial_results`, and `stats` has `id`, `queued_ms`, `throttled_ms` and `cpu_ms`. `GET /v1/queries` lists running and recent queries. `zorvane query` and the web UI show progress and partial results.
- Text that spells a number is that number in arithmetic, aggregates, ordering and comparisons with a number. `status IN ('500', '503')` and `ok = 'true'` match numbers and booleans. Two strings are still equal only if they are the same. A warning counts the values that an aggregate skips.
- A search bound with a unit compares durations or sizes, as in `took:>200ms` and `size:>10MB`. A warning counts the events whose number has no unit.
- An event's level and trace ID have one definition. `level:error` also finds `severity` and `log.level`, and a trace ID matches in any conventional field, without leading zeros, or as a UUID. SQL has them as `event_level()` and `event_trace_id()`.
- Patterns are ordered by growth, and a search for a pattern finds its events. `_value.FIELD:=text` matches only a field's own text.
- A parameter is the literal of its type. `lag_seconds` refers to the moment when the request was sent.
- SQL has `EXISTS`, `~*`, `!~*`, `E'...'` and `$$...$$`. SQLAlchemy, pandas, asyncpg and HikariCP can connect and query, and JDBC, SQLAlchemy and `psql` list tables and columns.
- Cold searches make fewer reads in sequence. A grouping or join that will exceed three quarters of its memory is refused before it fills them.

Operations:

- Dashboards have a budget of their own in the metastore, with a share for each tenant. `PUT /v1/dashboards/{id}` takes `If-Match`.
- Requests that a cut-off gateway acknowledges after their key's revocation are withheld, until `zorvane key release` or `zorvane key discard`. A revocation waits 3 s for gateways to save it.
- A deleted tenant's events leave every disk within a stated time. Its dashboards are encrypted with a key that is deleted with it.
- `zorvane metastore-admin restore` restores the newest backup in one command, which can be repeated. A new cluster's first key waits for the first backup.
- `deploy/systemd` gives compactors a lower CPU weight.
- The status lists stopped nodes, object stores that are not ready, and nodes whose stores are all in one zone. Usage names every gateway that it lacks.
- A queue or metastore member that has been unreachable for 30 s is excluded, so that the other two can restart, also with an empty disk. If a second member then dies, the excluded one's return does not restore the quorum.
- A partition without a quorum raises `lag_seconds` only for the tenants that have records in it. With two live queue nodes, new events stay visible.
- The entries of final files that are older than `--seal-delay` move from the metastore to manifests in the bucket, so 400 days of files no longer slow a catalog's start or a restore. Catalogs have `--manifest-cache-mib`, and queries the 503 codes `manifest_unreadable` and `manifests_loading`.
- Compactors repair, scrub and list the object store, at up to `--repair-mib-per-second` for each endpoint. An external bucket is listed in parallel, and a failed listing is no longer reported as lost objects.
- Temporary AWS credentials are renewed in the background. `--object-encryption` and `--object-kms-key-id` set the encryption headers.
- While a bucket throttles, each busy tenant's reads are limited to its share. `zorvane_object_store_requests_total` and `zorvane_object_store_hedges_total` count the requests.
- A node that alone cannot reach the object store gives up its work, and `zorvane status` names it. While the store is full, the backups that keep it full are replaced early.
- The cluster secret and the admin token rotate by rolling restarts, with `--accepted-secret` and `--accepted-admin-token`.
- `zorvane bench` has long dashboard windows, linked history, late events, HTTP/2, and `--disturbances`, which judges the main job through its failures.
- A gateway's file `event-keys` is no longer read, and can be deleted.
- The web UI refuses an ingest-only key, and shows a `read` key no edit controls. Usage shows the share of refused requests, and Cluster lists the busiest tenants first.

### Fixes

Lost or duplicated data:

- No role completes an upload to one zone while the stores span several. The repair of a payload checks its source against a checksum.
- The resend of a lost payload is kept whenever it arrives. After a loss of queue disks, or a recovery from the bucket alone, resent requests are stored once.
- No jump of the clocks expires events early or stops retention. At version 3, no catalog of an earlier release can become the controller.
- One tenant's event IDs no longer turn off the others' deduplication, and dashboards can no longer stop commits. `[]` and blank strings are not event IDs.
- `zorvane ingest` no longer skips or repeats the lines of truncated, rewritten, copied or half-written files.
- An OTLP request whose shared attributes flatten past 256 MiB is stored, with them in `resource._overflow` or `scope._overflow`. It got 413, and the Collector dropped it.
- A payload that returns after the window no longer suppresses an untimed event whose ID was reused meanwhile.
- `finish-restore --accept-data-loss` dropped the events on queue nodes that were added after the backup, if it started before they had registered again.
- Events that a cut-off gateway acknowledges after a restore that lacks their tenant are kept.
- A rollback of the metastore, or a retry of `zorvane key create`, no longer revives a revoked key. Concurrent creations no longer give one `hash` to two tenants. No tenant's `query_timeout` keeps another's deleted events.

Wrong answers:

- A search without a field missed an array that spells a letter as a JSON escape.
- A search for pasted JSON, such as `"sender":"alice"`, matched the value in any field. A pasted object could not be negated, or combined with other terms.
- An aggregate over `UNION ALL` or `unnest` took 7.0 for 7. Parameters and choices between times split groups. Equal times lost their order in nested unions.
- A join or a statement with subqueries mixed two snapshots if events expired while it started. Two aggregates shared a result if one compared with a string literal, and the other with a subquery's equal constant.
- `time_bucket` in a zone ignored summer time. `SELECT event` was NULL.
- On the PostgreSQL port, `~` matched only whole values, a division by zero was unreadable, and JDBC failed from a statement's fifth execution.
- Patterns were undercounted above 10,000 distinct lines. Traces without a root were not listed, and spans that share an ID were misplaced.
- Times without leading zeros, and context lines of `grep`, got another line's time. `15.320` beside decimal commas was 15.32.
- A running metastore member served a corrupt value. A tail omitted the events that a raised `retention` brought back.
- Trino read `_overflow` as NULL, and parquet-java refused compacted files. Files that exist keep this until they are merged.

Web UI and outages:

- After a sign-out, the next tenant saw the previous one's queries, and other tabs kept the admin token.
- Overlapping saves of a dashboard undid each other, and a repeated save added a second copy.
- Charts drew buckets that the range cuts like whole ones, and errors as "other". Link and Export included events that were not on the screen.
- Stopping query workers with SIGTERM gave some tenants 503 for a minute. One tenant's patterns could take a gateway's CPU from the others.
- In an idle cluster, a metastore member that caught up from a snapshot could stay unready, or refuse writes.
- An evicted metastore member could not rejoin beside a dead voter, and could crash when it resumed from a pause. `finish-restore` waited for queue nodes that were removed since the backup. A second stalled writer kept its partitions.
- A long join stopped the same tenant's other scans until it ended.
- Small requests that flatten to millions of values took a gateway past `--request-memory-mib`.
- On a full object store, a writer's later packs kept the space that its refused one needed, and the last readable backup could be pruned.
- Ingest stopped if all queue nodes restarted, one with an empty disk, while the metastore was down. A metastore member with `--peer-listen :2380` never started.
- An object store whose directory was emptied while it ran could stay ready, if an upload created the directory again at once.
- Over HTTP/2, curl often failed with exit code 92 in place of showing the 401 or 413 of a large upload.
- Logstash blocked on a batch above 20 MiB. `deploy/haproxy.cfg` gave 503 in front of the gateways of `deploy/systemd`.
## 0.2.0

The first upgraded node raises the cluster version to 2. A 0.1.0 node that starts afterwards still registers, and shows as `node_unready`. Its catalog can be the controller while no upgraded one runs, until version 3.
A call between releases that cannot run together fails with `it runs another release` or `426 Upgrade Required`.

### Fixes

Lost or duplicated data:

- Each finished restore has its own revisions and change log, and halts a previous metastore that still runs. Repeating a step loses no tenant and keeps no revoked key.
- `finish-restore` and `--stop-at-gap` check that the packs exist, and a silent partition no longer counts as empty. A rolled-back database is neither backed up nor updated.
- A restore keeps an acknowledged `retention`, and an earlier restore's suspension of garbage collection.
- No copy of an object is deleted or recorded before an intact one was read. Unreadable copies are replaced. `verify` and repair cover backups, and `download-backup` avoids a corrupt copy.
- A detected loss of queue records or claims fails `zorvane status`. It also reports corruption on a single store and a versioned bucket, and an alert reports failing backups.
- With stores in two or more zones, an upload needs two of them, so commits wait while only one zone answers.
- `finish-restore` also reports an emptied queue, an unacknowledged loss and missing payloads, and recreates a tenant that only a gateway knows. Requests that are resent after a second lossy restore are stored.
- A revocation or a tenant's deletion succeeds only once a restore would keep it, unless backups are disabled. After a restore without the whole change log, nothing expires until `resume-gc`.
- Repair covers the replaced packs that a backup, tail or query still needs. With backups disabled, trims too need the bucket.
- A restore no longer takes an unreachable object store for a gap or a loss, and waits for a frozen one only once. Leave a lost store out of `--object-endpoints`.
- The scrub, repair and `verify` cover the packs that only a backup names. `verify` checks the newest manual backup while scheduled ones are disabled.
- A restarted object store is listed a second later, so that an upload in flight cannot keep a single copy.
- A restore keeps the events of a new tenant whose gateway it cannot reach, and an acknowledged `suspend-gc` or `raise-version`. `tenant delete` also deletes a tenant that a restore brings back during its retries.
- The example Collector delivers requests and records of up to 32 MiB, and refuses larger ones to the sender. It also listens on 127.0.0.1:4319, and uses about 65% more CPU.
- With `deploy/winston-loki.js`, no line blocks later ones, and an `Error` keeps its message and stack. A line that is too large is truncated, and marked `log.truncated`.
- A keyless body that is resent with a `Content-Type` or charset that changes its events is stored.
- `zorvane ingest` no longer stores a half-written line of a file whose writer it can see.
- A large value that many events share no longer makes a file unreadable. Such files of 0.1.0 now open; past 1 GiB they need a `query_memory_bytes` of about three times their size.
- A partition that cannot commit, a slow body or a suspended gateway no longer duplicates a request. A drain no longer extends the deduplication window. After a loss of queue disks, a resent request is stored.
- `zorvane ingest` no longer skips equal files of several hosts, overwritten files or a restarted pipe's lines, unless they repeat earlier untimed ones, nor repeats a file in overlapping runs. Where it cannot tell a rerun from new input, `--resume` or `--again` decides.
- OTLP and Loki refuse records in an unknown envelope. They store an event past a limit, with the excess in `_overflow`, instead of refusing its request.
- A regrouped OTLP or Loki retry is stored once if its events identify it.
- A tenant's first key is created only once the change log has the tenant, so a restore cannot lose its events. A request for a key gets 404 if its tenant is deleted and created again meanwhile.
- `zorvane ingest` keeps the checkpoint of a file that it sees in the middle of a rewrite, if the first lines have times with seconds, and stores no part of an unclosed CSV cell or large JSON object at the end of a file.
- Restarts of queue nodes with a small `--max-claims-bytes` no longer turn off the deduplication of regrouped retries.
- `zorvane status` fails for a 0.1.0 node that returns to an upgraded cluster, and an upgraded catalog takes over from such a controller.
- An ID such as `..` is refused instead of deleting the parent. `tenant update` is atomic (`PATCH`). After a lost reply, `key create` makes one key and deletions succeed.

Wrong answers:

- `GROUP BY ALL` resolves aliases of aggregates. Computed times compare with strings, `IS TRUE` takes numbers, and `sum` and `avg` take predicates.
- Arrays that differ only in escapes are equal, a guarded `CAST` does not depend on compaction, and integers past 64 bits match.
- Search words match member names inside arrays, and `_time:2027-01-08` matches that whole day.
- A trace or a list of fields past 100,000 rows is truncated, with `warnings`, instead of refused. Panels show a column that is computed from aliases of aggregates as a value.
- A failed export does not look complete over HTTP/1.0, as behind a default nginx. `Zorvane-Stale` marks a stale one.
- `DISTINCT` results page to their end, and cursors stay under 8 KiB. An exported event of 10,000 fields can be ingested.
- A tail cursor lasts 45 s from each reply, up to an hour behind, and delays garbage collection meanwhile. Tail shortens pages of large events.
- In `WHERE`, an alias that hides a field causes a warning, and the ambiguous alias of a literal is refused.
- `arg_min` and `arg_max` by `_time` keep the order of equal times. `time_bucket` of a `DATE` is a `DATE`, and `approx_quantile` of times is exact.
- Search compares stored ISO 8601 times as times. Levels include OpenTelemetry's `ERROR2` and the like, and zap's `dpanic`.
- A trace whose `trace_id` is a JSON number is found and linked. UI filters in SQL work on fields that are named like keywords.
- `first`, `last` and `any_value` with `ORDER BY` return the right row if a sort key is NULL. Equal times keep their order over a `UNION ALL` with its own `LIMIT`.
- A choice between a stored and a computed time, such as `coalesce(ended, started + INTERVAL 1 HOUR)`, compares and sorts as a time.
- A PostgreSQL timestamp parameter of undeclared type is a time also behind a subquery, a join, an aggregate or a window. `nullif($1, '')`, a `java.sql.Date`, `1e100` and `Infinity` match their values.
- In the web UI, a click on a field inside lines turns the search into SQL if events have a field of that name too. A trace's **Open in search** also finds `traceId` and `trace.id`.
- Loki JSON times in seconds, milliseconds or microseconds are no longer dated 1970.
- A collected stale snapshot gives 503 `snapshot_too_old`, and a proxy's page no longer counts as a corrupt file. Usage names the gateways that it lacks.

Crashes, hangs and other promises:

- Requests, merges and queries are charged by their expanded size, and compiling a statement is bounded. A record that makes a writer panic is quarantined, and a job that kills compactors is narrowed.
- A queue node that is full or cannot write or commit gives up its partitions and is unready. A full WAL drains by itself, and a damaged range is repaired in seconds.
- An `object-store` node that uncompacted packs have filled frees space by itself. It reserves another 8% of its disk for that, at most 1 GiB. `zorvane status` warns with `object_store_full`, and `node check-stop` does not count such a store.
- While two queue nodes have no space for claims, a request with event IDs or content keys gets 503 `queue_full`.
- With the permission to delete versions, erasure also covers a bucket whose versioning is suspended.
- A metastore member discards a damaged disk before it serves, exits without a panic on a full one, and ignores a deposed leader. A removed member stays removed.
- A gateway stays ready without catalogs. It learns of new partitions and shares quotas through other nodes, and lists dashboards at up to 4 MiB/s for each tenant.
- `--backup-interval 0` deletes the scheduled backups that this release took, which frees their packs. Manual and earlier ones stay, and then need `--stop-at-gap`.
- Quarantined records expire with their tenant's retention, or the longest one if their header is unreadable, and keep no deleted tenant's bytes.
- The claims of acknowledged requests may exceed `--max-claims-bytes`, so that a backlog always commits. Leave disk space above it.
- A quota that is changed back applies. A confirmed revocation also stops a body that is still arriving.
- A tenant's quota debt survives the loss of a gateway, as does the used part of its burst that another gateway has seen. Crashed gateways do not multiply a quota.
- Results that wait for their transfer count toward `--query-memory-mib`.
- The decoding of a body over 2 MiB pauses while quiet tenants wait, and can take 1 s longer on a busy gateway.
- A queue process under a live node's name takes over from it. A new partition waits up to 10 s for all three members.
- A node registers again after another process has used its name, and a deduplicator leaves a deleted partition.
- A metastore member that replaces a destroyed machine no longer waits about 100 s to serve. A queue node starts with a corrupt or zeroed `storage-id` file.
- A saved revocation survives a power loss. A restart of the gateway that holds a quota does not give back the burst that others had seen used.
- `zorvane verify` keeps using a store at which up to 256 scattered copies hang. A store of 128 MiB or more counts as full once a pack of 64 MiB would not fit.
- A PostgreSQL result that was read to its end is no longer charged until its transaction ends, and libpq no longer reports a cancel request over TLS as failed. `SET TIME ZONE` accepts an interval of zero.
- `ZorvaneChangeLogStalled` no longer resets while the object stores hang.
- The client commands recover from a dead connection, finish on a slow link, and use a distant gateway.

### Durability and recovery

- A keyless request is also recognized by OTLP's observed time, and by a `span_id` only in `spans`. The limit `deduplicate_keyless` overrides that.
- With the limit `event_id_field`, regrouped retries are stored once. `ingest_event_ids_per_second` is its quota, and usage has `duplicate_events`.
- Query replies have `lag_seconds`, and the CLI warns about it. `wait_for_ingest` includes every acknowledged event.
- The daily merge starts 30 minutes after midnight UTC instead of 20. Merges are spread over half of `--minute-tier-interval` and `--hour-tier-interval`. Forced compaction also waits for a
  request whose claim a later copy has won.
- Segments have format version 2, queue records 2 or 3, and the WAL names each record's tenant. Polars and parquet-go read
  the segments.
- The loss of most queue disks is detected, and later events are stored. Recovery from the bucket
  alone is supported.
- `finish-restore` refuses an outdated, incomplete or foreign file. After `--accept-data-loss`, a skipped request can be
  sent again.
- An unfinished restore stops trims, fails `zorvane status`, and gives `allow_stale` queries and cursors 503. One that
  lost commits fails `status` until `resume-gc`.
- A metastore that lacks commits which the queue has trimmed, as after a second `--bootstrap`, halts the cluster.
- A queue node refuses the metastore of another cluster. Nodes upload only to the object store endpoints that a catalog
  confirms. A node cannot take the name of one of another role.
- A restarted gateway checks its saved keys with other nodes before it accepts one.
- A replaced queue process is fenced, and one with an old disk drops deleted partitions.
- A store that ignores CRC32C gets `Content-MD5`. Nodes test object stores and an external etcd at start, and exit with
  the setting to correct.
- An `object-store` node is unready after a start until its objects have all of their copies. Repair now also covers backups and the change log.
- A lowered `retention` can be undone within `--retention-grace-period`.

### Ingest

- With `--bulk-path auto`, which is off by default, busy tenants take the bulk path, with less cross-zone
  traffic (`zorvane_cross_zone_bytes_total`) and higher latency.
- Events are dated by the time fields, formats and text layouts of common programs, and by names such as `log_date` or `created_at`. A line without a timestamp has the time of the line before it.
- A number before 1990 is a time only in `_time`, and a duration in `time` or `date` stays a field.
- `time_field`, `time_zone` and `date_order` say how times are read. The reply's `untimed` counts events that have the time of receipt.
- `NaN`, `Infinity`, leading zeros, control characters, unknown escapes, and OTLP or Loki values that do not fit their
  type are stored as text.
- OTLP and Loki JSON may have any whitespace, base64 IDs and the forms of old SDKs. A body without the top-level member
  gets 400, as does a Loki stream with an unknown member and no `values`.
- `text/csv` and declared charsets are read. An unknown charset is a 415, and an archive a 400.
- `zorvane ingest` reads CSV, bzip2, other charsets, envelopes, JSON after text, JSON text sequences, Elasticsearch
  replies, PowerShell's `#TYPE` line and leading NUL bytes. `--format text` leaves lines unparsed.
- `zorvane ingest` stores an invalid line as a `message` instead of stopping, and sends requests with equal times in order.
- An OTLP log without a time is dated by its body. Lines may end in CR alone, CSV may have serial dates, and `zorvane ingest -q` reports untimed events.
- `--linger` is 20 ms instead of 15, which saves queue CPU and adds about 5 ms to the ingest p99.
- Names such as `query_timestamp` and `order_date` date an event that has no other time. A search for `12,50` finds 12.5. An archive's other members are stored if one is unreadable.
- `zorvane ingest` reads ZIP and tar archives, and replies of Loki, CloudWatch Logs Insights and Azure Monitor. W3C, Zeek and VPC flow logs and CSV without a header are tables.
- Lines with MariaDB's short dates or pino's `time` are dated, as are Splunk exports and Windows XML events. A time in printed SQL, JSON or HTTP headers no longer splits its entry. CSV may use `|`.
- The client commands build for Windows.
- Every stream of a `deflate` body is read, and trailing bytes are a 400.

### Search and SQL

- Events with equal times keep the order in which they were sent.
- Search sees numbers, nested arrays, objects, JSON and logfmt inside strings, and pasted text. `status:>=500` also
  matches `"500"`.
- Search and `has_token` match words in every script and normal form, and across colour codes and escapes. They are
  slower in older files.
- Search accepts `app=cart`, `a or b`, ranges, levels, networks, Lucene's escapes, typographic punctuation and truncated IDs. Its text is limited to 64 KiB.
- Compaction clusters events by a learned source or `cluster_by` instead of fixed names,
  and writes a file for each day of late or backfilled events.
- Query workers cache decompressed blocks in up to 1 GiB more memory (`--block-cache-mib`, `cache="block"`).
- A few large files are spread evenly over the query workers, and a cold "newest N" query on clustered files takes fewer round trips.
- Lookups of IDs, addresses and words, `ILIKE` and filtered text searches read less.
- `warnings` name unknown fields, quoted numbers that match nothing, and the search syntax of other languages.
- Pasted JSON such as `"millis":4120` matches at any depth, `"ERROR: duplicate"` matches padded text, `cs(Host):x` and `名前：x` are field terms, and a lone `-123` warns that it excludes.
- A search without matches warns that terms match whole tokens, and gives their `*part*` form. `1532` also finds `1532ms`, and `1532ms` finds `1532 ms`.
- Time functions read intervals and strings that hold times. `sum`, `avg` and `approx_quantile` take intervals.
- `--postgres-listen` serves SQL to Grafana, `psql` and drivers, and `/elasticsearch/_bulk` takes events from Elasticsearch shippers.
- New in the API, CLI and UI: an event's context, and message patterns. A trace takes an upper-case ID, and includes
  logs that have it inside a JSON or logfmt line.
- New SQL: subqueries, `WITH`, `UNION`, joins, windows, `DISTINCT ON`, `unnest`, `generate_series`, subscripts,
  `string_split`, `string_agg`, `list`, `first`, `last`, `WITHIN GROUP`, JSON and log line functions, and named time
  zones.

### Isolation

- Pacing is gone: a tenant inside its quota gets all spare capacity. A saturated gateway shares by `weight`, and answers
  429 after at most 2 s instead of 8 s. Usage shows `waiting_requests` and
  `fair_share_bytes_per_second`.
- `deploy/haproxy.cfg` shuffle-shards the gateways, and moves a tenant that keeps exceeding its quota or the capacity to a separate pool. It repeats fair-share refusals, and balances a tenant that waits by load.
- `--decode-slots` defaults to all processors and is granted in fair order. An overloaded gateway refuses the request that it would serve last.
- `--api-max-connections` limits a gateway's client connections. `zorvane_gateway_connections` and `zorvane_gateway_excess_connections_total` count them.
- Overlapping refreshes share their scans, and full query caches evict idle entries first. A plain `count(*)` over 1,000 or more files opens only those that its range cuts.
- Dashboard refreshes precede scans. When many tenants scan at once, the excess gets 429 `query_scan_queue_full`.
- Queries avoid a worker on a lossy link. A gateway that reaches no worker answers 503 after about 1 s, and then at once.
- Equal tails share their results, and up to 2,000 of a tenant's polls wait instead of getting 429.
- A change of a key or tenant no longer makes every node write all tenants to its disk.
- Nodes no longer lower `GOMAXPROCS` on an idle machine, where a gateway then uses up to a third more CPU.
- Undelivered replies are charged to their tenant, within `--reply-memory-mib` and `--export-memory-mib`. Past its share a tenant gets 429 `reply_memory_exhausted`. A tail or trace reply of over 256 MiB needs a larger `--reply-memory-mib`.

### Operations

- Calls between nodes use gRPC on the same ports.
- New: `zorvane queries`, `audit` and `tenant storage`, and keys with a name and an expiry.
- With `--zone`, partitions, deduplicators, query shards and object copies span zones, also in an existing cluster. With three zones, `status` fails while the loss of one would stop the cluster. `dev` has `--zones` and `--queues`.
- A dead queue node's partitions are replaced, and dead metastore voters are evicted down to three and return by themselves. After an eviction, the metastore survives the loss of only one more disk.
- Draining a queue node no longer takes a deduplication window. `zorvane node check-stop` says whether a node may be stopped.
- A claims partition without quorum is replaced from one of its members, instead of stopping every commit until a second returns.
- A deduplicator is ready only once it has loaded its claim shards.
- An unknown API key gets 503 instead of 401 between a second `--bootstrap` or a rollback of the metastore and its halt.
- Client commands spread the calls of a failed gateway over all others, and no longer wait 10 s for one that fails during a probe.
- A node without data that stops on SIGTERM needs no `node remove`. Its drain mark lasts for an hour.
- Later releases are installed node by node, and can be rolled back until `zorvane cluster raise-version`. `zorvane status` shows the cluster version and each node's release.
- A gateway's drain fails no request behind a load balancer. New: `--drain-delay`, `--drain-timeout`, `--api-idle-timeout` (11 minutes, was 3) and the gRPC health check.
- A refused request with `Expect: 100-continue` gets its reply, not a reset, while it is still being sent.
- Nodes test an external etcd at start, and exit with the setting to correct.
- Object store requests work on slow links: only a stalled or unusually slow transfer is hedged, and only a stalled one times out. Throttled requests are retried for 16-32 s, without hedges.
- New `--object-aws-credentials` and `--object-session-token`. An external store is reached through `HTTPS_PROXY`, and `Accept-Encoding` is no longer signed.
- The new key scope `read` allows queries and reading dashboards, and changes nothing. `query` keeps its rights.
- The status reply lists `problems`. `zorvane status` also fails on degraded, lost or corrupt objects, an unreachable store, a backlog older than 30 s, a failing controller task or a missing role. Five new alerts match.
- `zorvane verify` fails on quarantined records, and on the bucket of another cluster.
- `zorvane bench` has `--pairs`, `--query-runs`, `--queries incident`, and new scenarios and shapes. Lookups use new
  literals, and DuckDB all cores. `zorvane dev` takes `--cpus`, and uses no privileged scheduling.

### Web UI

- Every page with a result warns if ingest lags by over 30 s or by an unknown time, and shows the reply's `warnings`. A short delay of the metadata store no longer marks results stale.
- Numeric group keys are labels in charts, top lists and single values. Bars have their bucket's width, 99.958% is not rounded to 100%, and a cut list says so.
- **Link** copies the time range of the result on display. *Refreshed at* advances only with the results, and the banner names the real failure.
- The Cluster page lists the cluster's problems, unready nodes and the age of the lag, and turns grey when its poll fails. Usage marks only current throttles.
- `GET /v1/usage` and the cluster status report a rate of 0 for an idle tenant.
- Typed text and the time range survive other controls and other pages. Saving a panel keeps other users' changes.
- `WITH` and a misspelled `FROM` are read as SQL. A condition on `_time` gets a note that the picker also applies. A date that does not exist is refused.
- Clicking a value adds the exact filter `field:=value`. A span's trace link selects that span, and its logs show `msg` too.
- Follow counts the events that it drops. An NDJSON export keeps columns of equal name, as `n` and `n_1`.
- `zorvane dev --demo` continues after its earlier events instead of filling the past again.

## 0.1.0

### Durability and faults

- A metastore restore loses no acknowledged event if the bucket has the whole change log, for which the `object-store`
  role reserves up to 1 GiB. A rollback of most metastore disks halts the cluster with 503 `metastore_rolled_back`.
- With two copies, objects are scrubbed once per `--scrub-interval`. A backup that lost a copy is replaced, and a dead
  endpoint no longer stops pruning.
- New alerts: `ZorvaneObjectCopyCorrupt`, `ZorvaneQueueRolledBack` and `ZorvaneChangeLogStalled`.
- A long pause of a gateway no longer duplicates a request. Afterwards it closes new connections for a second instead of
  answering `gateway_paused`.
- Nodes no longer miss configuration changes as their watch begins. Revocations reach nodes that are cut off from the
  metastore, and reply with `unconfirmed` and `backed_up`.
- A proxy's reply no longer counts as a stored, corrupt or lost object or an empty bucket. Listings pass empty pages.
  Throttles with status 400 and checksum mismatches are retried.
- `zorvane ingest` recognizes copied, edited and truncated files, and a new cluster with an old secret.
- A partition that lost committed records is closed. One with an unreplicated corrupt entry recovers or
  halts. Claims expire after a rollback, and a replica that missed its deletion removes
  itself.
- A gateway that is cut off from the queue answers 503 after about 0.5 s. Peers relay to an unreachable queue node.
- Client commands leave a frozen or failing gateway, and queries a frozen worker. `allow_stale` waits 100 ms instead of
  500.
- `zorvane node remove` works directly after `remove-member`. Dashboards can be read without metadata quorum.
- A restarted deduplicator reuses its tables. Overload no longer stops compaction or garbage collection.

### Isolation

- Steady large tenants are no longer paced. Noisy ones share one paced rate, which can fall below their quotas, and the
  others' appends wait less.
- Gateways have `--decode-slots`. A request that waited 8 s for one gets 429. Small bodies that flatten to a large batch
  are bounded.
- Spikes and floods of new field names no longer delay other tenants' events. A distinct name counts at least 128 bytes
  toward `--shared-rate-mib`. Overflow partitions are released under a varying rate.
- The WAL uses direct I/O and up to 2 GiB of spare files. Large records of all tenants share one window.
- A tenant's scans spread over its shard, are charged for object reads, and can leave 35% of a large machine idle.
- The `object-store` role shares its disk fairly, and a compactor its cores. A change of partitions or nodes no longer
  makes every node write all tenants to its disk.

### Queries

- Exact quantiles skip other kinds in a group that has a number, and can need more memory. The median of times is
  interpolated, and the variance of values past 1e154 is no longer NULL.
- `contains(array, x)` searches the array, and `contains(text, 5)` is NULL. `list_has` and `array_has` are new aliases.
- A `where` with an unmatched `)` is 400 `invalid_sql`.
- Many queries are faster. Dashboards reuse results across compactions, and are prefetched.
- Catalogs poll the metastore members' `--listen` ports for the snapshot.
- Workers cache token filters of uncompacted data (`cache="filter"`). Block filters and smaller pages make new files a
  few percent larger.
- `approx_count_distinct` of numbers and times uses another hash.
- An export holds up to two pages, and shortens them instead of failing. A result past 1 GiB is 400 `result_too_large`,
  not a 503.

### Ingest and tools

- Ingest takes less CPU, and queue records are smaller. A compactor adds cores while merges wait, and keeps up to a
  quarter of its memory for 3 minutes.
- `--linger` is now 15 ms, and `--flush-interval` 2 s, which makes up to 50% more PUTs. A busy partition is flushed up
  to four times as often.
- The `object-store` role bypasses the page cache for writes and compactors' reads.
- `snappy` over gRPC, and `zlib`, `x-snappy-framed` and `x-gzip` over HTTP, are accepted. OTLP metrics are refused with
  the reason. A `null` Loki entry is skipped.
- A small ingest request is finished even if its client disconnects.
- Invalid intervals and `--claim-shards` are refused, as is a statement past 1 MiB in `zorvane query -`.
- `zorvane bench` has `--failover` and `--check-concurrency`, repeats each query for 3 s, and counts finished scans in
  `query-weights`.
- `zorvane dev` avoids ephemeral ports, sizes memory by the machine, and sets other priorities and processor counts.
- The web UI keeps loading events while their list stays scrolled to its end.
