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
    retry_on_failure:
      initial_interval: 1s
      # No limit: any other value drops data in a longer throttle.
      max_elapsed_time: 0s
    # Batch here. The batch processor acknowledges data before the queue accepts it.
    sending_queue:
      # A full queue blocks the senders. The default rejects their data.
      block_on_overflow: true
      sizer: bytes
      queue_size: 268435456
      batch:
        sizer: bytes
        flush_timeout: 200ms
        min_size: 1048576
        # Below the request limit of 32 MiB, because a request that gets a 413 is dropped.
        max_size: 25165824

service:
  pipelines:
    logs:
      receivers: [otlp]
      exporters: [otlp_http]
    traces:
      receivers: [otlp]
      exporters: [otlp_http]
