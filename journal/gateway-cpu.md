# The gateway's CPU per request

## Problem

At 100,000 requests/s, each 10 µs per request is one core, and garbage from one tenant's requests slows the others through GC assist.

All figures are from an AMD EPYC that other builds were using, with a queue that acknowledges at once. Each pair of versions ran
alternately three times, and ranges cover all runs.

## The handler alone

`go test ./internal/gateway -run '^$' -bench Ingest -cpu 2`. The change caches each tenant's scheduler jobs and quota errors, uses literal
routes in place of a wildcard, and encodes errors in a pooled buffer.

| request | before | after |
|---|---|---|
| 1 event | 5.5-6.7 µs, 5 allocations | 5.6-7.2 µs, 2 |
| 10 events, gzip | 29-34 µs, 6 | 23-35 µs, 3 |
| 250 events | 176-252 µs, 5-6 | 148-241 µs, 2-4 |
| 250 events, gzip | 370-420 µs, 7-9 | 290-370 µs, 4-5 |
| Refused by quota | 4.1-4.5 µs, 13 | 2.0-3.3 µs, 7 |

Only the refusal's gain is clearly above the noise. The two allocations that remain are the context that cancels losing copies.

## With net/http and the kernel

Process CPU per request, on 4 processors, with 32 connections from another process. The live heap is so small that net/http's
garbage started 30 collections per second. An untouched allocation of 128 MiB brings that to about one.

| request | no ballast | ballast |
|---|---|---|
| 1 event | 56-59 µs | 48-52 µs |
| 250 events, gzip | 400-481 µs | 368-455 µs |
| Refused by quota | 46-51 µs | 42-44 µs |

A higher `GOGC` would do the same, but would also multiply the 1 GiB that request bodies may hold.

## Wake-ups per request

Totals of alternating runs drift by 20%, more than any change here gains. So each variant ran in one gateway of a development cluster, against the other gateway
under the same traffic, on 8 shared cores for 8-12 s. Three runs of equal gateways differed by 1-2%. *Idle* means that `ScaleProcessors` was allowed to reduce,
as it is on a large machine. One run each, unless a range is given.

| variant | load | CPU | kept |
|---|---|---|---|
| `GOMAXPROCS` of 3, not 6, before the reserved processors | 10,000 requests/s of 1 event | -15% | No: spare processors protect quiet tenants. This confirms that `f3b6ed7` raised the cost of small requests |
| Idle, in separate runs | the same | -22% | It is the default while 70% of the machine is idle |
| No background read in net/http | the same; 200,000 events/s in requests of 250, idle | -6%; -2% | Yes |
| Raw system calls on the sockets | the same two | -1%; 0% | Yes |
| Both, as a prototype | 100,000 and 400,000 events/s, idle | -7% | |
| Both, as committed | 11 runs: requests of 1, 10 and 250 events, idle or not, with up to 7% steal time | median -3%, from +1% to -11% | |
| A cache of API keys, in place of two searches of trees | 8,000 requests/s of 10 events | 0% | No |
| No read deadlines, as a bound on setting them lazily | the same | -1% | No |
| No thread CPU time and no thread lock in a decode slot | the same | -1% | No |
| No deadline or parent in the append's context | the same | -1% | No |
| These four together | the same | -8% | No: three of them remove a safeguard, and safe forms would gain less |

After the body, net/http starts a goroutine that reads one byte to detect a disconnect, and the handler's end interrupts it and waits for it. The listener now
answers that read at once. The goroutine is still created. The price is that a request is finished for a client that has left, so this applies only to bodies
of up to 128 KiB while requests hold at most 16 MiB. In overload, departed clients still cancel their work. The profile no longer shows the monitor thread, which
either kind of ordinary system call used to wake.

I expected the committed form to keep the prototype's 7%, and did not find why it has half. It does not show in totals: the gateways took
199, 211 and 216 µs per request of one event before, and 200, 210 and 212 after, in alternating runs.

The p99 of runs of 10-15 s with small requests varies from 36 to 194 ms. In a trace of 8,000 requests/s, nearly all slow requests fell in the first two seconds, and
had spent most of their time outside the handler, probably while the driver opened its connections.

## What is left

- A small or refused request spends about 85-95% of its CPU outside the handler, in net/http, the scheduler and system calls.
- gzip is about 40% of a reference request. The library decodes through a 32 KiB window and copies out, although the whole input and
  output are in memory. [ingest-speed.md](ingest-speed.md) replaces it.

## What failed

zstd's `DecodeAll` with a capacity limit reports a block that does not fit as corrupt data, so a compression bomb got 400 and not
413. The output buffer now has one block of room beyond the limit, and the length decides.
