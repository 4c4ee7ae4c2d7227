# An OpenTelemetry Collector that forwards logs and traces to Zorvane. Set ZORVANE_URL and ZORVANE_KEY.
receivers:
  otlp:
    protocols:
      grpc:
        endpoint: 127.0.0.1:4317
      http:
        endpoint: 127.0.0.1:4318

exporters:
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
        # A 413 drops the request. This is well below 32 MiB, since resource attributes count for each record once flattened.
        max_size: 8388608

service:
  pipelines:
    logs:
      receivers: [otlp]
      exporters: [otlp_http]
    traces:
      receivers: [otlp]
      exporters: [otlp_http]
