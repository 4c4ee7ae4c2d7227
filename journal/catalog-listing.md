# The first listing, and the snapshot read

## A month of the largest tenant

290,000 files. The first listing after a start encoded them all on one goroutine, at three cache misses each. In the client, the first touch of
the 37 MB result cost about 7 µs a page, three times the decoding. `BenchmarkLargestTenant`, ms, two runs each on a shared machine:

| step | first | repeated |
|---|---|---|
| Before | 144, 127 | 66, 40 |
| Large tables are encoded in the background | 45, 46 | 69, 59 |
| Eight decoders, not four | 36, 34 | 74, 51 |
| The result is in huge pages | 38, 35 | 33, 28 |

On a quiet 32-core VM, three alternating runs: the first went from 112, 120 and 109 to 42, 44 and 45, and a repeated one from 54, 60 and 54
to 37, 32 and 34. The frames take 80 bytes per file whether or not anyone lists them. Storing to each page before reading it, to save a second
fault, changed nothing.

With 3 million entries in a real etcd, the change at first seemed to gain nothing: means of 71 and 96 ms against 87. That benchmark had never
compacted its history, so the catalog replayed the whole month in the same process while it was measured. With the history compacted, on a
quiet 8-core VM, the first listing takes 22 and 20 ms against 193 (one run), the mean is 41 and 46 against 55, and the slowest 65 and 72. We did
not find out why later listings are slower than the first; they share a heap with the index. The index grew from 1,139 to 1,250 MiB.

## The snapshot read

At 1,600 panels/s the metastore spends 0.45 ms per panel on linearizable reads. The profile has no peak: gRPC, TLS, and a heartbeat round to both
followers. Two runs of 15 s each on a shared machine:

| variant | metastore, CPU s per million events at 20,000/s | panel p50, ms |
|---|---|---|
| As it is | 39, 38 | 5.9, 7.9 |
| A keys-only read, and gRPC stream workers | 39, 41 | 5.6, 7.0 |
| 3 ms between reads while requests overlap | 25, 32 | 10.1, 9.4 |

Neither was kept. The second saves about 0.2 cores for the whole cluster, and lets one tenant's queries delay all others. The cost does not
grow with the cluster, because each catalog has one read in flight. A lease would remove the read, but would rest a guarantee on clocks.
