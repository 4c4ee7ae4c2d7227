# Processors that follow the load

## Problem

At 800,000 events/s with 100 dashboards on 32 idle cores, 0.1.0 took 4.9 CPU-s per million events, 0.2.0 took 6.0, and the fixes after it 6.3. Most of the difference
was in the gateways, and the manual said that the cost was about equal.

## Cause

No function had become slower. On 4 busy cores at 300,000 events/s, the gateways' profiles had 13,589 samples in 0.1.0 and 14,500 in `3f927ee`, of which decoding was
8,358 and 8,468. But 0.1.0 lowered `GOMAXPROCS` while 70% of the machine was idle, and 0.2.0 had removed that. Every earlier comparison of the two had run on
a busy machine, where the mechanism was off. On 32 cores a development gateway has 27 processors for one core of work, and the runtime wakes a thread for nearly
every goroutine that becomes runnable.

A smaller part is work that 0.2.0 added. On the busy machine, compactors took 1.20 against 1.03, the metastore 0.40 against 0.28, and writers 0.64 against 0.59.

## Design

`tuning.ScaleProcessors` probes every 20 ms, or 100 ms in an idle process. It reads only the process's CPU time and the probe's own delay, so it needs no
knowledge of the machine or its cgroups. Two saturated probes in a row restore every processor. After each window of 0.5 s, the count becomes what the load needs at a
utilization of 0.6. The window doubles up to 16 s if reductions keep ending in saturation.

The old mechanism went down to one processor in every role, which [doubled the neighbors' p99](pacing.md#what-each-change-gains-by-itself) in some spikes on a busy machine. Now only the queue, the metastore
and the deduplicators do, whose tasks take microseconds. Compactors and query workers are not scaled, since they work in bursts on all processors.

Scaling starts when the node is ready, because pools are sized by `GOMAXPROCS`. The writer's encoders were the one pool that was sized later.

## Each change by itself

One VM with 32 idle cores, the load above, runs in this order. The host withheld 63 s of CPU from the run without scaling, and the first run on a new VM is always slow.

| minimum | total | gateway | queue | metastore | catalog | gateways' context switches | ingest p99, ms |
|---|---|---|---|---|---|---|---|
| 2, first run | 6.96 | 2.61 | 0.78 | 0.33 | 0.16 | 110,000 | 41 |
| No scaling | 7.03 | 3.27 | 0.71 | 0.32 | 0.15 | 213,000 | 56 |
| 2 | 6.15 | 2.58 | 0.69 | 0.31 | 0.15 | 112,000 | 39 |
| 1 | 5.98 | 2.62 | 0.58 | 0.25 | 0.11 | 98,000 | 40 |
| 1 | 5.74 | 2.54 | 0.56 | 0.23 | 0.10 | 101,000 | 41 |
| 2 | 5.92 | 2.48 | 0.68 | 0.29 | 0.14 | 113,000 | 37 |

So scaling saves about 0.65 in the gateways, and a minimum of one another 0.18 in the queue and the metastore. The catalogs would gain 0.035 too. They keep two, because
a large listing would delay other tenants' until the probes notice.

**A step of load.** `--scenario in-quota` with a calm rate of 300,000 events/s, and a spike of 1.7 million that starts within 1 ms, in three pairs of 5 s. One run each.
The host withheld 170 and 301 s of CPU, so this shows only that scaling adds no large delay. Both met every gate, and missed the target of 1.25 times the calm p99.

| ingest p99, ms | neighbors: calm, noisy | largest | others | the spike |
|---|---|---|---|---|
| Scaled | 33, 95 | 33, 101 | 33, 107 | 186 |
| Fixed | 50, 111 | 39, 114 | 38, 118 | 156 |

## Result

`94af93b2` has this, the [kernels](ingest-kernels.md), the [initial quota tokens](many-tenants.md), the gateway's direct HTTP path, and the slices and indexes of queries. Alternating with 0.1.0 it took
6.35, 6.25 and 5.63, against 6.73, 5.64 and 5.87. **The means are equal, at 6.08. One pair misses the gate of 1.0, and all miss the target of 0.7.** That VM was 15-20% slower than the one of the first figures.

On 4 shared cores, alternating with `3f927ee`. The machine's load average rose from 51 to 362 during the series:

| load | before | after | p99 before, ms | after |
|---|---|---|---|---|
| Reference, 300,000 events/s | 6.34, 6.95, 6.11 | 5.74, 5.58, 5.86 | 37, 80, 38 | 38, 35, 195 |
| Kubernetes, 100,000 events/s | 12.9, 13.0, 14.7 | 11.6, 12.1, 12.0 | 31, 30, 31 | 30, 29, 30 |
| Requests of 10 events, 60,000 events/s | 31.4, 32.7, 31.9 | 21.8, 24.0, 27.0 | 61, 52, 110 | 31, 35, 40 |

The p99 of 195 ms was not traced. A process with few processors may suffer more when the kernel delays one of its threads.

## What is left

- **Wake-ups.** The gateways still switch context 1.9 times per request: the poller wakes, and it wakes a second thread to take over the polling. All roles make
  380,000 switches in a run. At the [30-90 µs](ingest-speed.md#roofline) that one costs on these VMs, that is 0.7-2.1 per million. Polling the ingest connections from one timer every 2-4 ms would
  remove about half of the gateways' (estimate), and needs an event loop of our own.
- **One processor for a gateway** saved 22% [earlier](ingest-density.md#what-the-gateways-cost-depends-on), but at this load it would be 75% busy.
- **Dashboards.** The catalogs, the metastore and the query workers take 0.26 more than in 0.1.0. They made a third to a half more context switches after slices were added. We did not separate the cause.
