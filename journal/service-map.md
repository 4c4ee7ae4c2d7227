# A service map at any volume

A call is a span and its parent in another service, so a map is a join of the spans with themselves. That join holds every span.

| option | result |
|---|---|
| The self-join, by hash partition | `query_memory_limit` at 20 million spans on one worker |
| Pair the spans at ingest | Parents and children arrive at different gateways and writers, at different times. Every tenant would pay, and the map would have no filter |
| One sampling rate, by trace ID | It loses small services and rare errors, which are what a map is opened for |
| Count all spans without a join, then look up the parents of a stratified sample | Built. A stratum is a service's failed spans, or its others. The first query gives each stratum's size, and so its rate and its weight |

The join then has at most 50,000 rows on each side. The sample is scaled by its measured size, not by its rate.

## Speed

`zorvane dev` with one query worker on three cores of a shared machine, with `no_cache`. 20 million spans of 21 services, in traces of 10. Each row has two or three runs.

| version | elapsed, s | CPU, s |
|---|---|---|
| `event_span_id()` and its relatives, and a sample by the `md5` of the IDs | 19 to 20 | 37 to 38 |
| The IDs as stored but cast to text, and a sample by a multiplicative hash of `_time` | 8.2 to 9.5 | 14 to 17 |
| Without the casts | 4.2 to 5.7 | 7.1 to 8.5 |

The guess was that the join would dominate. It was the work on each ID, whose hexadecimal column is expanded for every function: 150 ns to normalize one, 275 ns for `md5`, and 50 ns for a cast that changes nothing.
The hash of `_time` costs 22 ns. It fails if most spans share a time, which shows as a sample that is far too small or too large, and the query is then repeated with `md5`.

10,000 spans take 0.13 to 0.17 s. Against the generator's exact counts, the 56 large calls had a median error of 1.1%, and at most 4.0%. The one call to a service with a single request was found.
Its one call to a busy service was not.

The time is still linear in the volume, in five scans. Nothing above 20 million spans was run.
