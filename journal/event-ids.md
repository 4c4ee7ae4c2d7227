# Identity of requests and events

## Problem

Three equal log lines with one `span_id` were stored once. Retries were stored twice if the body had only whole-second times, or if
the agent regrouped or serialized its events again.

## Keyless requests

No rule is exact, so the rule prefers duplicates to loss. A `span_id` counts only for spans. OTLP's observed time counts. Three
different whole-second times counted at first, which [lost events](bugs/equal-keyless-requests-stored-once.md). The request ID is computed as
before, so a retry that spans the upgrade meets its claim. `deduplicate_keyless` serves tenants who know their senders.

## Retries that cannot be recognized

Take a request B without a key or a fractional time, and two histories. In the first, a sender sends B, loses the reply and sends B again.
In the second, two senders each send B once. Behind one proxy or NAT, the cluster receives the same bytes from the same address at the same
times in both. It cannot see whether a reply arrived: the proxy may have taken it. So any algorithm stores the same number of copies in both
histories. One copy loses an acknowledged event in the second, and two copies duplicate one in the first. The same holds for a push `[A]` that is
followed by `[A, B]`: a retry that gained a line, or two replicas that each logged A.

Only the sender can separate the histories, with a key or an ID. Without one the gateway stores both copies, since a duplicate can be removed
by a query and a loss cannot be undone. It cannot tell that a given request *is* such a retry either, so it reports the requests whose retries *would be* one:
`Zorvane-Deduplication` on every protocol, and counts in `/v1/usage`.

OTLP's `partial_success` could carry the report as a warning. It was not used: the protocol asks clients to log it, which would be one line for each export of a working pipeline.

## Event IDs

| decision | alternative | reason |
|---|---|---|
| Only the request's winner claims events | Both claims in one call | One copy could win the request and another the event, and both would drop it |
| The writer derives the keys | The gateway stores them in the record | 16 incompressible bytes per event in the queue, and a record that cannot be decoded would suppress intact copies. The cost is a second decode |
| A record that loses events is encoded again without them | A mask of rows | The segment encoder, the quarantine and its replay need no change. Only records with duplicates pay |
| Keys share the claim log of requests | A log of their own | Expiry and repair exist once. But a full log stops all tenants, so gateways hold each tenant to [a share](claim-shares.md) |
| SHA-256 | XXH3 | IDs are often predictable, so a tenant could construct another's keys |
| An ID is or contains a number or a string that is not blank | Any value | Loggers write `""`, `false` and `[]` for "none", and all such events would collapse. `[]` counted at first. `0` and a UUID of zeros still count, since counters start there |

## Default identity

A regrouped retry of spans or of `create` actions was stored twice, although each record names itself. They now get content keys of their identity.

| decision | alternative | reason |
|---|---|---|
| A span is its two IDs, start, kind and service | The two IDs | Zipkin's clients and servers report one span ID each, and both spans must stay |
| Its duration counts too | Only the above, as at first | An independent model tester lost the final report of a span, with its error, to an earlier report of the open span. No retry changes the end |
| | All fields | A Collector may add attributes between two attempts |
| A created document is its `_index` and `_id` | Also its time | Elasticsearch refuses the second `create` whatever it contains, and documents without a time need a key too |
| An `_id` that is a number with a fraction or an exponent gives no key | Its text | The row holds a float, in which `1.1` and `1.10` are equal, and keys are computed from rows |
| Only spans of OTLP | Also `/v1/ingest/spans` | Its fields have no fixed names, so two spans could differ only in a `span.kind`. Its senders can set a key or `event_id_field`. And 30% of the reference workload would cost 2 µs more per event |
| The identity is one optional member, and the rest is that of content keys | A third kind of key | The writers, the replay and the shares need no change |

`BenchmarkSpanKeys`, 2.5 million spans on 4 cores, three alternating runs. Without and with keys, in CPU nanoseconds per span:

| run | spans/s | gateway | queue | writer | deduplicator |
|---|---|---|---|---|---|
| 1 | 255,000 / 222,000 | 1,776 / 2,100 | 844 / 1,288 | 496 / 1,132 | 64 / 924 |
| 2 | 252,000 / 224,000 | 1,932 / 1,972 | 888 / 1,204 | 520 / 1,072 | 68 / 956 |
| 3 | 248,000 / 226,000 | 1,952 / 2,092 | 936 / 1,296 | 492 / 1,076 | 72 / 960 |

So a key costs 1.8 to 2.3 µs. The benchmark raises `ingest_event_ids_per_second`. With the default, a tenant above 100,000 events a second has no keys, which bounds its extra cost at a quarter of a core.
One default tenant in a closed loop sent 375,000, 306,000 and 318,000 spans a second to `4c553fa`, and 314,000, 303,000 and 316,000 in the alternating runs with this change.
The gateway still counts the keys that it omits: in the last two pairs it took 0.10 and 0.14 µs more per span.

## Figures

`BenchmarkEventIDs`, 10 million events, on 32 cores shared with other work. Without and with IDs, in CPU nanoseconds per event:

| run | load average at its end | events/s | gateway | queue | writer | deduplicator |
|---|---|---|---|---|---|---|
| First version | 62 | 787,000 / 515,000 | 3,144 / 3,019 | 825 / 1,254 | 1,847 / 2,652 | 42 / 3,347 |
| 1 | 35 | 902,000 / 904,000 | 3,074 / 3,098 | 741 / 1,039 | 1,527 / 2,442 | 33 / 1,396 |
| 2 | 25 | 999,000 / 884,000 | 3,049 / 3,482 | 753 / 1,178 | 1,438 / 2,520 | 37 / 1,435 |
| 3 | 118 | 655,000 / 380,000 | 3,556 / 4,155 | 1,082 / 1,957 | 1,845 / 3,340 | 53 / 2,364 |

Two changes followed the first version:

- A lookup missed the cache once per table, in sequence. Loading the first tag of every claim before probing lets the misses overlap.
  By itself, that took `BenchmarkIndex` at 45 million claims from 4,518 to 1,709 ns per claim, in one run of each.
- The lookup after the append skips the tables that were already searched. It was not measured by itself.

A request of 2 million IDs was visible after 6.0 s, and a second serialization of it was suppressed in 4.7 s.

## What failed

The quota first refused requests without IDs while the bucket of IDs was in debt. A bucket now ignores resources that a request does
not use. The refusal from headers alone remains, since it keeps a flood from being decoded.

## Not measured

A whole window at 500,000 IDs/s is 2 billion claims: by calculation 55 GB of log, 5 GB of tags per copy of the index, and 80 tables per
shard where the index benchmark has about 30. Lookups grow with the tables, so such a cluster needs more shards.
