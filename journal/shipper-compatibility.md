# Shippers that deviate from a format, and newer OTLP senders

The problems were found by reading the clients' sources and replaying their requests. Logstash, Filebeat and Fluent Bit were not run.

## Gzip without a trailer

Logstash splits a batch above 20 MiB. It flushes the gzip stream of each part but the last, never closes it, and retries a 400 forever.

| option | verdict |
|---|---|
| Document `compression_level => 0` | The default still blocks |
| Accept whatever inflates before the input ends | Acknowledges a truncated body |
| Accept the bytes `00 00 ff ff` at the end | They can occur inside a block, and a stream that is flushed periodically could be cut at any flush |
| Go by `User-Agent` | Proxies and forks change it |
| Accept a stream that ends with its *first* flush, after a line feed, on `_bulk` only | Chosen. The inflater knows the block boundaries |

Only the first gzip member may end so, because a sender that has closed one closes all.
HTTP's framing detects a cut in transit. One case is left: a stream that its sender cut exactly at its first flush, and then framed as complete.
It equals Logstash's request byte for byte, and the reply lists exactly the stored items. Such a body has no CRC, like an uncompressed one.
Its last four bytes read as a huge size, so admission charges it as the largest body.

## Set-up requests

Definitions are reported to exist, and an overwrite is acknowledged and discarded. `http.ServeMux` cannot hold these routes: `/_index_template/{name}` conflicts with
`/{index}/_bulk`, and `/{index}` would answer `/_search` with a success. They are a table of `path.Match` patterns.

## OTLP

`Span.type` is stored as `span_type`. Under the name `type` it would displace a common attribute to `attributes.type`, and change existing queries once an SDK sends it.

Refusing only requests without any record would acknowledge and drop the records of one group under a misspelled member. So an unknown
array of objects in an empty JSON group is still refused. Any other unknown member is ignored if the request has a record.
