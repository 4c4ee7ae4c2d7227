# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="zorvane", instance="a"}', values: 1+0x20}
      - {series: 'zorvane_controller_elected{instance="a"}', values: 1+0x20}
      - {series: 'zorvane_node_ready{instance="a"}', values: 1+0x9 0+0x10}
      - {series: 'zorvane_controller_backlog_age_seconds{instance="a"}', values: 5+0x9 40+60x10}
      - {series: 'zorvane_controller_unavailable_partitions{instance="a"}', values: 0+0x9 1+0x10}
      - {series: 'zorvane_controller_unreachable_object_stores{instance="a"}', values: 0+0x9 1+0x10}
      - {series: 'zorvane_controller_problems{instance="a", code="task_failing"}', values: 0+0x9 1+0x10}
      - {series: 'zorvane_controller_problems{instance="a", code="files_corrupt"}', values: 0+0x9 1+0x10}
      - {series: 'zorvane_queue_wal_full{instance="a"}', values: 0+0x9 1+0x10}
      - {series: 'zorvane_queue_wal_unsynced_seconds{instance="a"}', values: 0+0x9 40+60x10}
      - {series: 'zorvane_gateway_unacknowledged_losses{instance="a"}', values: 0+0x9 1+0x10}
      - {series: 'zorvane_controller_backup_failing{instance="a"}', values: 0+0x9 1+0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="ZorvaneBackupFailing", alertstate="firing"})', eval_time: 26m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="ZorvaneNodeUnready"}', value: 1}
          - {labels: '{alertname="ZorvaneBacklogOld"}', value: 1}
          - {labels: '{alertname="ZorvanePartitionUnavailable"}', value: 1}
          - {labels: '{alertname="ZorvaneObjectStoreUnreachable"}', value: 1}
          - {labels: '{alertname="ZorvaneQueueFull"}', value: 1}
          - {labels: '{alertname="ZorvaneQueueDiskFailing"}', value: 1}
          - {labels: '{alertname="ZorvaneTaskFailing"}', value: 1}
          - {labels: '{alertname="ZorvaneDataUnreadable"}', value: 1}
          - {labels: '{alertname="ZorvaneLossUnacknowledged"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'zorvane_gateway_request_failures_total{route="POST /elasticsearch/_bulk", status="503"}', values: 0+50x20}
      - {series: 'zorvane_gateway_request_duration_seconds_bucket{route="POST /elasticsearch/_bulk", le="0.3"}', values: 0+50x20}
      - {series: 'zorvane_gateway_request_duration_seconds_count{route="POST /elasticsearch/_bulk"}', values: 0+100x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"ZorvaneIngestFailing|ZorvaneIngestSlow", alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 2}]}
  - interval: 1m
    input_series:
      - {series: 'zorvane_gateway_request_failures_total{route="PUT /elasticsearch/{index}/_bulk", status="503"}', values: 0+50x20}
      - {series: 'zorvane_gateway_request_duration_seconds_bucket{route="PUT /elasticsearch/{index}/_bulk", le="0.3"}', values: 0+50x20}
      - {series: 'zorvane_gateway_request_duration_seconds_count{route="PUT /elasticsearch/{index}/_bulk"}', values: 0+100x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"ZorvaneIngestFailing|ZorvaneIngestSlow", alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 2}]}
  - interval: 1m
    input_series:
      - {series: 'zorvane_gateway_request_failures_total{route="postgres", status="503"}', values: 0+50x20}
      - {series: 'zorvane_gateway_request_duration_seconds_bucket{route="postgres", le="0.3"}', values: 0+50x20}
      - {series: 'zorvane_gateway_request_duration_seconds_count{route="postgres"}', values: 0+100x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"ZorvaneQueriesFailing", alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'zorvane_gateway_bulk_requests_total{instance="a", outcome="pointer"}', values: 0+70x20}
      - {series: 'zorvane_gateway_bulk_requests_total{instance="a", outcome="late"}', values: 0+15x20}
      - {series: 'zorvane_gateway_bulk_requests_total{instance="a", outcome="bypassed"}', values: 0+15x20}
      - {series: 'zorvane_gateway_bulk_requests_total{instance="b", outcome="pointer"}', values: 0+95x20}
      - {series: 'zorvane_gateway_bulk_requests_total{instance="b", outcome="late"}', values: 0+5x20}
      - {series: 'zorvane_gateway_bulk_requests_total{instance="c", outcome="late"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="ZorvaneBulkPathFallingBack", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
  # A flush that hangs fails only after its timeout of one minute. On b, the failures end after the second.
  - interval: 15s
    input_series:
      - {series: 'zorvane_controller_change_log_failures_total{instance="a"}', values: 0+0x4 1+0x4 2+0x4 3+0x4 4+0x4 5+0x4 6+0x4 7+0x4}
      - {series: 'zorvane_controller_change_log_failures_total{instance="b"}', values: 0+0x4 1+0x4 2+0x29}
    promql_expr_test:
      - expr: count by (instance) (count_over_time(ALERTS{alertname="ZorvaneChangeLogStalled", alertstate="firing"}[9m]))
        eval_time: 9m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
