# An OpenTelemetry Collector that forwards logs and traces to Zorvane. Set ZORVANE_URL and ZORVANE_KEY.
receivers:
  otlp:
    protocols:
      grpc:
        endpoint: 127.0.0.1:4317
      http:
        endpoint: 127.0.0.1:4318

processors:
  batch:
    # Keeps a request far below the limit of 32 MiB.
    send_batch_max_size: 8192

exporters:
  otlp_http:
    endpoint: ${env:ZORVANE_URL:-http://127.0.0.1:8420}
    headers:
      Authorization: Bearer ${env:ZORVANE_KEY}
    retry_on_failure:
      initial_interval: 1s
      # The default of 5 minutes drops data in a long throttle. Stay below the deduplication window of one hour.
      max_elapsed_time: 50m

service:
  pipelines:
    logs:
      receivers: [otlp]
      processors: [batch]
      exporters: [otlp_http]
    traces:
      receivers: [otlp]
      processors: [batch]
      exporters: [otlp_http]
