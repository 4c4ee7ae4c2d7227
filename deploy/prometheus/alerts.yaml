# docs/runbook.md says what to do about each alert.
groups:
  - name: zorvane
    rules:
      - alert: ZorvaneNodeDown
        expr: up{job="zorvane"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.role }} {{ $labels.instance }} does not answer."}
      - alert: ZorvaneNodeUnready
        expr: zorvane_node_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.role }} {{ $labels.instance }} runs but is not ready."}
      - alert: ZorvaneNodeRestarting
        expr: changes(process_start_time_seconds{job="zorvane"}[15m]) > 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.role }} {{ $labels.instance }} keeps restarting."}
      - alert: ZorvaneIngestFailing
        expr: >-
          sum(rate(zorvane_gateway_request_failures_total{status="503", route=~"(POST|PUT) /(v1/ingest/.*|v1/logs|v1/traces|loki/.*|opentelemetry.*|elasticsearch/.*_bulk)"}[5m]))
          > 0.01 * sum(rate(zorvane_gateway_request_duration_seconds_count{route=~"(POST|PUT) /(v1/ingest/.*|v1/logs|v1/traces|loki/.*|opentelemetry.*|elasticsearch/.*_bulk)"}[5m]))
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of ingest requests get 503."}
      - alert: ZorvaneIngestSlow
        expr: >-
          sum(rate(zorvane_gateway_request_duration_seconds_bucket{le="0.3", route=~"(POST|PUT) /(v1/ingest/.*|v1/logs|v1/traces|loki/.*|opentelemetry.*|elasticsearch/.*_bulk)"}[5m]))
          < 0.99 * sum(rate(zorvane_gateway_request_duration_seconds_count{route=~"(POST|PUT) /(v1/ingest/.*|v1/logs|v1/traces|loki/.*|opentelemetry.*|elasticsearch/.*_bulk)"}[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Ingest p99 is above 300 ms."}
      - alert: ZorvaneBulkPathFallingBack
        expr: >-
          sum by (instance) (rate(zorvane_gateway_bulk_requests_total{outcome!="pointer"}[5m]))
          > 0.2 * sum by (instance) (rate(zorvane_gateway_bulk_requests_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Gateway {{ $labels.instance }} sends over 20% of its bulk requests through the queue, and so between zones."}
      - alert: ZorvaneTenantThrottled
        expr: sum by (tenant, reason) (rate(zorvane_gateway_tenant_throttles_total[5m])) > 0
        for: 15m
        labels: {severity: info}
        annotations: {summary: "Tenant {{ $labels.tenant }} gets 429 {{ $labels.reason }}."}
      - alert: ZorvaneCommitsStalled
        expr: >-
          sum(rate(zorvane_gateway_accepted_events_total[2m])) > 0
          unless sum(rate(zorvane_writer_commit_seconds_count[2m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Events are acknowledged, but none becomes visible."}
      - alert: ZorvaneBacklogOld
        expr: max(zorvane_controller_backlog_age_seconds) >= 30
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "A partition has acknowledged events that are over 30 s old and not committed."}
      - alert: ZorvaneBacklogGrowing
        expr: min_over_time(zorvane_queue_backlog_bytes{class="data"}[5m]) > 2^30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Queue node {{ $labels.instance }} holds more than 1 GiB of uncommitted events."}
      - alert: ZorvanePartitionUnavailable
        expr: max(zorvane_controller_unavailable_partitions) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Some partitions have no leader."}
      - alert: ZorvaneQueueFull
        expr: max_over_time(zorvane_queue_wal_full[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "The {{ $labels.class }} WAL of {{ $labels.instance }} is full."}
      - alert: ZorvaneQueueDiskFailing
        expr: zorvane_queue_wal_unsynced_seconds >= 30 or increase(zorvane_queue_repaired_entries_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "The disk of queue node {{ $labels.instance }} does not complete writes, or has returned corrupt entries."}
      - alert: ZorvaneQueueRejoining
        expr: zorvane_queue_rejoining_partitions > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Queue node {{ $labels.instance }} does not vote in some partitions."}
      - alert: ZorvaneQueueDamaged
        expr: zorvane_queue_halted_partitions > 0 or zorvane_queue_damaged_entries > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Queue node {{ $labels.instance }} has halted partitions or corrupt entries."}
      - alert: ZorvanePartitionDiverged
        expr: increase(zorvane_writer_read_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Writer {{ $labels.instance }} cannot find its committed position in the queue."}
      - alert: ZorvaneQueueRolledBack
        expr: increase(zorvane_gateway_lost_records_total[1h]) > 0 or increase(zorvane_deduplicator_claim_losses_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has found that the queue lost acknowledged records or claims."}
      - alert: ZorvaneLossUnacknowledged
        expr: max(zorvane_gateway_unacknowledged_losses) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions have lost records or claims."}
      - alert: ZorvaneMetastoreNoLeader
        expr: max(zorvane_metastore_leader) == 0 or max(up{job="zorvane", role="metastore"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The metastore has no quorum."}
      - alert: ZorvaneChangeLogStalled
        # The window exceeds the one minute that a hanging flush takes to fail.
        expr: increase(zorvane_controller_change_log_failures_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Catalog {{ $labels.instance }} cannot write the metastore's change log, so the queue is not trimmed."}
      - alert: ZorvaneBackupFailing
        expr: max(zorvane_controller_backup_failing) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The controller cannot back up the metastore."}
      - alert: ZorvaneMetastoreFilling
        expr: zorvane_metastore_used_bytes > 0.8 * zorvane_metastore_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Metastore member {{ $labels.instance }} is above 80% of its size limit."}
      - alert: ZorvaneNoController
        expr: (sum(zorvane_controller_elected) or vector(0)) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No catalog is elected controller."}
      - alert: ZorvaneTaskFailing
        expr: max(zorvane_controller_problems{code="task_failing"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Compaction, retention, garbage collection or repair keeps failing."}
      - alert: ZorvaneCompactionBehind
        expr: min(zorvane_catalog_entries{tier="writer"}) > 200 * count(zorvane_writer_partitions)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Small files are accumulating."}
      - alert: ZorvaneObjectStoreUnreachable
        expr: max(zorvane_controller_unreachable_object_stores) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The controller cannot list an object store."}
      - alert: ZorvaneObjectsDegraded
        expr: max(zorvane_controller_degraded_objects) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Objects have too few copies."}
      - alert: ZorvaneObjectCopyCorrupt
        expr: increase(zorvane_controller_corrupt_copies_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "An object store has returned a corrupt copy."}
      - alert: ZorvaneDataUnreadable
        expr: max(zorvane_controller_lost_objects) > 0 or max(zorvane_controller_problems{code="files_corrupt"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Some files have no intact, reachable copy."}
      - alert: ZorvaneRecordsQuarantined
        expr: max(zorvane_catalog_quarantined_records) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Acknowledged requests are stored but not visible."}
      - alert: ZorvaneQueriesFailing
        expr: >-
          sum(rate(zorvane_gateway_request_failures_total{route=~"POST /v1/query|postgres", status=~"5.."}[5m]))
          > 0.01 * sum(rate(zorvane_gateway_request_duration_seconds_count{route=~"POST /v1/query|postgres"}[5m]))
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of queries get 500 or 503."}
      - alert: ZorvaneTenantAlertsNotEvaluated
        expr: sum(zorvane_alert_rules{state="no_data"}) > 0.1 * sum(zorvane_alert_rules)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 10% of the tenants' alert rules wait for ingest or for their queries."}
