# The PostgreSQL and Elasticsearch protocols

## Column types without a schema

The protocol names each column's type before the rows, and a driver that prepares a statement asks before there are parameters.

| option | result |
|---|---|
| Everything is `text` | Grafana plots only numeric columns, and pgx refuses to scan text into an integer |
| Run the statement when it is described | It has no parameters yet, and drivers cache the types, which the next event can change |
| **A portal runs first and takes its types from the rows. A statement has the pseudo-type `any`** | pgx and `database/sql` parse an unknown type into the caller's variable. Times are known statically |

Parameters arrive as untyped text, so `503` may be either kind. An equality with one compares text. The first version missed that pgx sends `t` for
true, where lib/pq sends `true`; the test with both drivers showed it. The messages and value encodings are those of pgx's `pgproto3` and `pgtype`.

## rsyslog loses a throttled batch

With a plain 429, rsyslog 8.2302 stored 303 of 1,000 lines: it logs a reply without `items` and drops the batch. Per-item 429s would need the body, which
a throttle avoids reading, and rsyslog retries those only with `retryfailures`. It does retry after a broken connection, and sends no
`User-Agent`, so that is what such a request gets. In the same run 53 lines were stored twice, because its retry after a lost reply had more lines than the first attempt.
With `%uuid%` as `_id` and `event_id_field`, all 1,000 are stored once.
