# Coalescing the events of client connections

## Problem

With [few processors](processors.md), a gateway still switched context about twice per request: the runtime's poller wakes for each arrival, and wakes a second thread to take over the polling.
The code around decoding then runs with cold caches. Creating one context with a deadline took 5 µs.

## Design

`gateway/netpoll` moves each accepted socket to an epoll instance of its own. Once three sockets have had events within 4 ms, it polls every 4 ms, until a poll finds nothing.
Until then the runtime's poller watches that instance, so a lone client waits for nothing. Reads and writes are raw system calls, and a short read saves the next one's `EAGAIN`.

| option | outcome |
|---|---|
| Keep the runtime's sockets, and read them late | Not built. Their events would still wake its poller |
| A goroutine that blocks in `epoll_wait` while the gateway is idle | Not measured. It keeps its processor until the monitor thread takes it, with the goroutines that it has just woken |
| **A `net.Conn` of our own** | Chosen. It passes `nettest.TestConn` |

## Gain

One of two gateways had the poller, under the same traffic, on 32 idle cores for 15 s. CPU includes the creation of tenants and the check. Each figure is one run.

| load | interval | gateway's CPU | context switches |
|---|---|---|---|
| 800,000 events/s | 4 ms, on either gateway | -6%, -5% | -31%, -31% |
| | 8 ms | -10% | -36% |
| 60,000 events/s in requests of 10 | 4 ms | -19% | -46% |

The interval also delays a busy gateway's queries, so it stays at 4 ms. Ingest p50 is now 25 ms in a run with a profiler, against 17 in release 0.1.0, whose linger was 5 ms shorter.
I had estimated a fifth of a gateway. But decoding is 70% of it, and was no faster in batches.

## Result

`b0ebacee` took 5.74, 5.00 and 5.35 CPU-s per million events, alternating with 7.27, 4.87 and 4.94 for 0.1.0. The host withheld 112 s of CPU from the first run of 0.1.0.
**The ratios are 0.79, 1.03 and 1.08, so the gate of 1.0 is missed.** The other design was a [kernel for known strings](ingest-kernels.md#what-failed), which gained nothing.

In the two undisturbed pairs the gateways and the queue are now 0.08-0.23 cheaper than in 0.1.0. The catalogs, the metastore and the query workers take 0.22-0.25 more, compactors 0.12 and writers 0.04-0.12.

## Profiles

| load | µs per event | largest parts |
|---|---|---|
| Reference, 800,000 events/s, with the profiler | 6.0 | Parsing 0.96, inflating 0.26, encoding the record 0.24, the rest of the gateways 0.7, compactors 1.07, writers 0.75, the queue 0.67 |
| Kubernetes, 100,000 events/s on 4 cores | 13.1 | zstd in the final merge 1.2, parsing 0.9, tokens 0.5, inflating 0.4. The queue and the metastore take 3.3, most of it fixed |
| Requests of 10 events, 60,000 events/s on 4 cores | 25.5 | Decoding 3.0, the append 1.5, the reply 1.2, reading and parsing the header 1.1, the queue 4.3 |
| OTLP spans over HTTP, saturated, without compaction | 4.4 | The gateway 1.65, of which protobuf is under half. Deduplicators 0.8 and writers 1.0, for a content key per span |

The target of 7 times VictoriaLogs needs about 4.0 for the reference. That takes a quarter off every row, and the largest single item is a sixth of the total.
