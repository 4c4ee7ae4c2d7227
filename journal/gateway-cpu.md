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

## What is left

- A small or refused request spends about 85-95% of its CPU outside the handler, in net/http, the scheduler and system calls.
- gzip is about 40% of a reference request. The library decodes through a 32 KiB window and copies out, although the whole input and
  output are in memory. [ingest-speed.md](ingest-speed.md) replaces it.

## What failed

zstd's `DecodeAll` with a capacity limit reports a block that does not fit as corrupt data, so a compression bomb got 400 and not
413. The output buffer now has one block of room beyond the limit, and the length decides.
