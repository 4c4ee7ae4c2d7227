# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. Entries describe the code as it was
when they were written. The [manual](../README.md) describes the present.

## Ingest

- [parsing](parsing.md): parsing requests into columns.
- [irregular-input](irregular-input.md): storing malformed values instead of refusing their batch.
- [event-time](event-time.md): finding the time of an event.
- [event-time-review](event-time-review.md): completing a time from an event's other fields.
- [unseen-inputs](unseen-inputs.md): how well the parsing rules generalize to new inputs.
- [shipper-compatibility](shipper-compatibility.md): agents that deviate from their formats.
- [ingest-rules](ingest-rules.md): drop and redact rules.
- [resumable-upload](resumable-upload.md): making `zorvane ingest` safe to run again.
- [writer](writer.md): the writer's cycle of reading, encoding and committing.
- [bulk-path](bulk-path.md): sending records through the object store.
- [ingest-lag](ingest-lag.md): telling a client how complete an answer is.

## Exactly once

- [deduplication](deduplication.md): claims, which pick one copy of each request.
- [event-ids](event-ids.md): what identifies a request or an event.
- [claim-resolution](claim-resolution.md): one state machine for storing, dropping or deferring a copy.
- [claim-shares](claim-shares.md): each tenant's share of the claims and of the metastore.
- [stored-request-ids](stored-request-ids.md): recognizing a retry after its claim is gone.
- [key-columns](key-columns.md): comparing retried events with stored rows.
- [sent-hashes](sent-hashes.md): comparing events as they were sent.
- [limits-of-retries](limits-of-retries.md): the retries that stay wrong.
- [released-records](released-records.md): releasing the withheld requests of a revoked key.

## Queue and metastore

- [queue](queue.md): many Raft groups on one WAL.
- [queue-rejoin](queue-rejoin.md): rejoining the queue with an empty or old disk.
- [slow-leader](slow-leader.md): a queue leader that is slow but still replies.
- [partition-outages](partition-outages.md): limiting the effect of a partition without a quorum.
- [metastore](metastore.md): the metadata store and its client.
- [metastore-rejoin](metastore-rejoin.md): rejoining the metastore with an empty or old disk.
- [metastore-checksums](metastore-checksums.md): detecting corrupt values in etcd.
- [voter-eviction](voter-eviction.md): evicting dead metastore voters.
- [member-exclusion](member-exclusion.md): letting two members restart while the third is dead.
- [restore](restore.md): the change log, and detecting a rollback.
- [recovery](recovery.md): verifying restored state instead of trusting it.
- [salvage](salvage.md): recovering what only the bucket has.

## Storage

- [file-format](file-format.md): the layout of the Parquet files.
- [object-store](object-store.md): the S3 client, hedging and the `object-store` role.
- [external-bucket](external-bucket.md): maintaining one bucket with millions of objects.
- [store-links](store-links.md): a node that cannot reach the object store.
- [compaction](compaction.md): compaction tiers and the catalog.
- [clustering](clustering.md): sorting rows by their source.
- [catalog-listing](catalog-listing.md): listing many files quickly.
- [sealed-history](sealed-history.md): moving old entries from the metastore to manifests.
- [garbage-collection](garbage-collection.md): deleting objects safely.
- [storage-jobs](storage-jobs.md): running repair, scrub and listing on compactors.
- [commit-age](commit-age.md): measuring age without trusting a wall clock.
- [retention-grace](retention-grace.md): undoing a lowered retention.
- [erasure](erasure.md): erasing a tenant within a stated time.
- [deletion](deletion.md): deleting the events that match a condition.
- [deletion-budget](deletion-budget.md): bounding the work of a deletion's condition.

## Query language

- [search](search.md): what a search matches.
- [search-versions](search-versions.md): changing what a search means.
- [subqueries](subqueries.md): name resolution, static types and subqueries.
- [expression-types](expression-types.md): one type for each expression.
- [numeric-text](numeric-text.md): text that spells a number.
- [send-order](send-order.md): ordering events with equal times.
- [other-clients](other-clients.md): the PostgreSQL and Elasticsearch protocols.

## Query execution

- [query-engine](query-engine.md): the engine for data without a schema.
- [query-service](query-service.md): coordinators, workers and caches.
- [query-speed](query-speed.md): the cost of a query through the API.
- [query-operators](query-operators.md): faster groupings, top lists and quantiles.
- [partitioned-merges](partitioned-merges.md): large groupings and joins on many workers.
- [lookups](lookups.md): lookups, and the fixed cost of a statement.
- [incident-queries](incident-queries.md): reading less for the first query of an incident.
- [token-index](token-index.md): an index of tokens across files.
- [dashboard-caches](dashboard-caches.md): the result caches that slices replaced.
- [time-slices](time-slices.md): refreshing a dashboard incrementally.
- [shared-scans](shared-scans.md): sharing scans among a dashboard's panels.
- [first-load](first-load.md): why first loads repeated their scans under load.
- [kept-rows](kept-rows.md): keeping the rows that a window's start will pass on disk.
- [read-window](read-window.md): the limit on a worker's reads, and the causes of hedges.
- [scan-speed](scan-speed.md): the bytes and CPU of large scans, and slow workers.
- [busy-tenants](busy-tenants.md): small queries beside their tenant's fills, and the moves of coordinators.
- [query-progress](query-progress.md): progress and partial results.

## Isolation

- [admission](admission.md): one quota over many gateways.
- [placement](placement.md): shared partitions, overflow partitions and hedged appends.
- [isolation](isolation.md): the first tests under saturation.
- [pacing](pacing.md): the pacer that overload control replaced.
- [overload](overload.md): overload control for ingest.
- [refusals](refusals.md): bounding the cost of refusing requests.
- [query-isolation](query-isolation.md): why panels were slow beside scans.
- [query-overload](query-overload.md): scheduling dashboards beside scans.
- [query-memory-preemption](query-memory-preemption.md): sharing query memory by weight.
- [reply-memory](reply-memory.md): charging undelivered replies to their tenant.
- [request-rate](request-rate.md): sharing a bucket's request rate.

## Features

- [web-ui](web-ui.md): a UI without a build step.
- [investigation](investigation.md): an event's context, and message patterns.
- [differences](differences.md): finding what distinguishes some events.
- [service-map](service-map.md): a service map at any volume.
- [alerts](alerts.md): evaluating and delivering alerts.
- [alert-health](alert-health.md): alerts that never fail silently.
- [tables](tables.md): named tables and limited keys.
- [usage](usage.md): usage that can be billed.
- [sign-in](sign-in.md): OpenID Connect and roles.
- [revocation](revocation.md): revoking a key without the metastore.

## Operations

- [operations](operations.md): readiness, metrics and real clients.
- [health-signals](health-signals.md): making the status and readiness reliable.
- [zones](zones.md): zones and self-healing.
- [upgrades](upgrades.md): rolling upgrades and draining a gateway.
- [secret-rotation](secret-rotation.md): rotating the cluster secret.
- [rpc](rpc.md): calls between nodes, and their authentication.
- [release-history](release-history.md): every change of each release.

## Performance and scale

- [baseline](baseline.md): the first version that ran the main job.
- [release-measurements](release-measurements.md): the runs behind the published figures.
- [earlier-figures](earlier-figures.md): figures of earlier commits, most of which were not repeated.
- [ingest-speed](ingest-speed.md): CPU time for each ingested event.
- [ingest-density](ingest-density.md): why that is higher on separate machines.
- [ingest-kernels](ingest-kernels.md): vector instructions for ingest.
- [gateway-cpu](gateway-cpu.md): the gateway's CPU time for each request.
- [processors](processors.md): adapting `GOMAXPROCS` to the load.
- [coalescing](coalescing.md): polling client connections in batches.
- [cost-of-fixes](cost-of-fixes.md): what the bug fixes cost in speed.
- [where-the-time-goes](where-the-time-goes.md): a profile of the main job.
- [scale](scale.md): the first runs on many machines, with a [chart](scale-full.svg).
- [quarter-size](quarter-size.md): the main job at a quarter of the full size.
- [long-histories](long-histories.md): simulations of 30 and 400 days.
- [many-tenants](many-tenants.md): 40,000 tenants.
- [steady-state](steady-state.md): thirty days of compaction and retention.

## Testing and code structure

- [fault-testing](fault-testing.md): the fault harness, and the soak runs.
- [promise-audit](promise-audit.md): checking recorded histories against each promise.
- [change-review](change-review.md): a review of the changes before 0.1.0.
- [library-review](library-review.md): a review against libraries and specifications.
- [test-stability](test-stability.md): tests that failed by chance.
- [package-boundaries](package-boundaries.md): the layers of packages.
- [bugs/](bugs): one file for each bug, with its cause and fix.
- [experiments/](experiments): code of rejected designs and measurements, outside the build.
