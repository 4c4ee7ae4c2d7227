# An OpenTelemetry Collector that forwards logs and traces to Zorvane. Set ZORVANE_URL and ZORVANE_KEY.
#
# A 413 from a gateway drops a request, so requests need a limit in records and one in bytes. A batch has only one sizer.
# The /split pipelines therefore limit the records, and pass them over loopback to the pipelines that have the queue.
receivers:
  otlp:
    protocols:
      grpc:
        endpoint: 127.0.0.1:4317
        max_recv_msg_size_mib: 32
      http:
        endpoint: 127.0.0.1:4318
        max_request_body_size: 33554432
  otlp/loopback:
    protocols:
      http:
        endpoint: 127.0.0.1:4319
        # At most batch.max_size below, so that a larger record is refused and not dropped.
        max_request_body_size: 33554432

exporters:
  otlp_http/loopback:
    endpoint: http://127.0.0.1:4319
    compression: none
    # The sender gets each result, and its own timeout and retries apply.
    timeout: 0s
    retry_on_failure:
      enabled: false
    sending_queue:
      wait_for_result: true
      block_on_overflow: true
      batch:
        sizer: items
        min_size: 0
        # Resource attributes count for each record in a gateway's limit on a flattened request.
        max_size: 16384
  otlp_http:
    endpoint: ${env:ZORVANE_URL:-http://127.0.0.1:8420}
    headers:
      Authorization: Bearer ${env:ZORVANE_KEY}
    # Without a ping, retries over HTTP/2 reuse a connection whose gateway has vanished.
    http2_read_idle_timeout: 10s
    http2_ping_timeout: 10s
    retry_on_failure:
      initial_interval: 1s
      # No limit: any other value drops data in a longer throttle.
      max_elapsed_time: 0s
    # Use no batch processor, which acknowledges data before the queue accepts it.
    sending_queue:
      # A full queue blocks the senders. The default rejects their data.
      block_on_overflow: true
      sizer: bytes
      queue_size: 268435456
      num_consumers: 32
      batch:
        sizer: bytes
        flush_timeout: 200ms
        # Small requests are merged, because equal ones would count as retries. With `storage`, see docs/agents.md.
        min_size: 1048576
        # A gateway's limit on a body.
        max_size: 33554432

service:
  pipelines:
    logs/split:
      receivers: [otlp]
      exporters: [otlp_http/loopback]
    traces/split:
      receivers: [otlp]
      exporters: [otlp_http/loopback]
    logs:
      receivers: [otlp/loopback]
      exporters: [otlp_http]
    traces:
      receivers: [otlp/loopback]
      exporters: [otlp_http]
