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

## Switching between the two modes

Each end of coalescing added the epoll instance to the runtime's poller again. The kernel then checks for cycles, which visits every socket. That was 2% of a gateway's profile
at about 130,000 events/s on a busy VM, and grows with idle connections. Now a second epoll instance stays in the runtime's poller, and a switch changes the events of its only member.

`go test ./internal/gateway/netpoll -run '^$' -bench Burst -benchtime 60x` has 5,000 idle connections. In alternating runs on a busy VM, a burst took 4.5, 6.2 and 3.5 ms of CPU before, and 1.0, 1.2 and 0.9 after.
At 800,000 events/s a poll is seldom empty, so no gain is expected there, and none was measured.

**That change stopped the gateway under gVisor,** which notifies an epoll instance's watchers only when a member becomes pending. Nothing read the second instance, so its member stayed pending, and requests got no answer.
Linux notifies them of every event. The member is now edge-triggered, and the poller takes its event before each dispatch, which costs one system call while it does not coalesce.

With Debian's `runsc` of 2022-12-19, `runsc --network=none do` over the package's test binary hung in `TestConnectionFollowsTheContractOfNetConn` before, and passes it now. `zorvane dev` answers requests there again, as 0.2.0 does.
`TestBusyConnectionsLoseNoEvent` still hangs there, as it did before the second instance: servers miss the end of a stream that arrives with its last bytes. The probable cause, not confirmed, is that this `runsc` reports no `EPOLLRDHUP`. CI does not run gVisor.

## A later pass

The load is again 800,000 events/s with 100 dashboards, on 32 idle cores. Figures are CPU-s per million events.

**The total had risen to 7.04, 7.05 and 6.35,** with a profiler attached. The catalogs took 0.65-0.73 and the object stores 0.86-1.00. The controller had begun to create [a key for each new tenant](erasure.md#documents-in-the-metastore),
and for the driver's 4,000 tenants that ran through nearly the whole load. It costs about 5 ms once per tenant, by the difference, and nothing per event.

| change | without | with |
|---|---|---|
| The driver waits for the keys before the load, as it does for the rest of a tenant's creation. **This moves the cost out of the figure, and does not remove it** | Catalogs 0.65-0.73, object stores 0.86-1.00 | 0.16, and 0.19-0.22 on another VM |
| Keys are uploaded and read 64 at once, not 16 | That wait: 18.6, 17.6, 18.9, 18.1 s | 3.7, 4.9, 5.5, 5.7 s |

Then, alternating with 0.1.0, each with its own driver. The first pair had a profiler, and the first run on a VM is always slow.

| | run 1 | run 2 | run 3 | run 4 |
|---|---|---|---|---|
| This build | 4.94 | 5.00 | 4.95 | 5.11 |
| 0.1.0 | 5.82 | 5.44 | 5.09 | 4.73 |
| Ratio | 0.85 | 0.92 | 0.97 | **1.08** |

**So the gate of 1.0 is missed in one pair of four, and the target of 0.7 in all.** In the last three pairs the medians are 2.02 against 2.33 for the gateways and 0.52 against 0.57 for the queue. The catalogs take 0.16 against 0.08,
the metastore 0.23 against 0.16, the compactors 1.01 against 0.93, the query workers 0.21 against 0.17, and the writers 0.64 against 0.60. A VM from which the host withheld CPU gave 5.65-5.92.

### What failed

| attempt | outcome |
|---|---|
| More timer slack: 4 ms in writers and compactors, 2 ms in the metadata roles and object stores, and 1 ms in query workers. With it, `GOGC=50` in compactors | 5.64, 5.89, 5.77 against 5.65, 5.92, 5.84. The metastore and the query workers were 0.01-0.03 lower in each pair, but the host withheld less CPU from two of those runs. Not kept: it delays queries and Raft |
| Looking for a large avoidable item | Context switches and wake-ups are about a tenth of all samples, and the parser's loop 3-5%. No other function has over 3.3%, except clearing pages on a new VM |

Not built: a faster CRC-32C, since its 1% is about 8 GB/s and so probably waits for memory. Narrowing the CPU affinity together with `GOMAXPROCS` might save 0.4, by [the gains of pinning](ingest-speed.md#headroom-that-was-left),
but two processes that chose the same cores would delay quiet tenants until a probe noticed.
