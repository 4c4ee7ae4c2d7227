# The runs behind the published figures

[docs/performance.md](../docs/performance.md) has the commands and most values. This file has the commits, the discarded runs and what failed. Each series had a new AMD EPYC VM with 32 cores.
*Steal* is the CPU seconds that the host withheld.

| series | commit | steal in each round |
|---|---|---|
| Ingest and the main job, published | `31e7c599` | 46, 7, 0 |
| Ingest, [earlier](earlier-figures.md#ingest-beside-release-010) | `ecccd351` | 52, 7, 17 |
| The main job, [earlier](earlier-figures.md#the-main-job) | `c4e3f66b` | 58, 196, 30 |
| Incident queries | `c4e3f66b` | 2, 2, 64 |
| Overload, with the baseline's ingest | `b6d352ad` | 85, 9, 1,227 |
| Ingest on a busy host, and 40,000 tenants | `b6d352ad` | 703, 2,396, 353 |

## Ingest

The baseline `811dd5d` runs the same rate and the same eight panels. Before each series, 64 GB of memory were touched, since the first run on new pages is about 15% slower.

The first series was repeated because of its steal, which changed one build's cost by up to 54%. It decides nothing. CPU seconds per million events:

| build and load | round 1 | round 2 | round 3 |
|---|---|---|---|
| `811dd5d` | 9.93 | 7.33 | 11.28 |
| `cda77a7` | 9.34 | 6.90 | 8.19 |
| `b6d352ad` | 7.73 | 10.85 | 7.38 |
| Its ingest p99, ms | 93 | 1,625 | 47 |
| `--rate 300000 --shape kubernetes`, 15 s on 16 cores without queries | 14.5 | 20.5 | 13.4 |
| `--rate 100000 --request-events 10`, likewise | 35.0 | 52.8 | 31.0 |

In the second series (`ecccd351`), the median is 6% above that of `cda77a7`. The metadata roles add 0.20 s, writers 0.10 and query workers 0.07, and gateways save 0.10.
The median ingest latency is 8 ms above that of both older builds, and the median panel latency 6 ms.

## The main job

`31e7c599` ran it in the first two of the three rounds, for lack of time. No run was discarded. The cause of run 2's panel p99 of 1.3 s without a zone was not investigated.

| measure | run 1 | run 2 |
|---|---|---|
| CPU seconds per million events, all roles | 31.9 | 31.6 |
| Freshness p99 in the worst period with a quorum, s | 7.6 | 10.7 |
| Workers' cores in the last five intervals of 10 s, at 14.4 refreshes/s | 2.46, 0.82, 0.35, 0.72, 0.58 | 1.31, 0.91, 0.28, 0.75, 0.52 |

The earlier runs, of `c4e3f66b`:

| measure | run 1 | run 2 | run 3 |
|---|---|---|---|
| CPU seconds per million events: all roles / query workers | 34.8 / 20.5 | 34.2 / 20.3 | 32.0 / 18.7 |
| Ingest p50 / p99 of the whole run, ms | 21 / 45 | 22 / 57 | 21 / 39 |
| Freshness p99 in the worst period with a quorum, s | 8.9 | 9.7 | 7.0 |
| Panel p99 in the last 50 s, ms: 15 minutes; an hour; 6 hours; a day; 7 days | 116; 183; 136; 144; 121 | 131; 183; 150; 246; 109 | 133; 172; 144; 194; 123 |
| Worker CPU per refresh in the two calm intervals, ms | 79, 78 | 121, 102 | 85, 69 |
| Bytes across zones per event | 153 | 154 | 153 |

The cause of run 1's panel p99 of 3.0 s without a zone was not investigated.

## Incident queries

The three corpora ran at once, each on 8 cores. The other 8 loaded and indexed the files of the ID search. Cells are CPU ms / wall ms.

| corpus, seed | warm | uncompacted warm | cold | uncompacted cold | DuckDB |
|---|---|---|---|---|---|
| Kubernetes, 56618 | 26.0 / 12.4 | 47.3 / 15.1 | 181 / 184 | 527 / 236 | 862 / 145 |
| 25611 | 20.3 / 9.8 | 38.4 / 11.8 | 157 / 170 | 429 / 229 | 742 / 126 |
| 69844 | 19.3 / 8.7 | 35.4 / 11.5 | 159 / 195 | 523 / 245 | 806 / 136 |
| Loki, 97874 | 12.4 / 6.9 | 24.5 / 10.1 | 128 / 168 | 327 / 206 | 451 / 74 |
| 48629 | 12.4 / 6.9 | 23.6 / 9.3 | 108 / 154 | 277 / 207 | 443 / 73 |
| 10410 | 11.6 / 6.1 | 20.5 / 8.1 | 111 / 160 | 350 / 216 | 448 / 75 |
| Reference, 36129 | 31.8 / 14.1 | 77.2 / 21.9 | 193 / 180 | 499 / 218 | 523 / 78 |
| 48551 | 31.6 / 14.0 | 63.5 / 19.1 | 184 / 179 | 347 / 190 | 515 / 78 |
| 47689 | 31.5 / 13.6 | 66.1 / 20.0 | 187 / 192 | 444 / 215 | 538 / 82 |

**The cold ID search gave no figure.** Its 289,000 files had about three minutes to be indexed, and [had needed five](token-index.md#the-month) before. The lookups then timed out, probably because the index was incomplete.

## Overload

These runs are worse than [the earlier ones](refusals.md#short-runs-on-one-busy-vm), and the method differs: blocks of 20 s instead of 10 s, background compaction, and a shared disk instead of a tmpfs.
The capacity is that of 15 s, not of 3 minutes. No older build ran beside them, so they do not show whether the code became worse.

## Beside VictoriaLogs

Three runs of `d4ce10ca` and VictoriaLogs v1.52.5, with the reference load of 800,000 events/s and 100 dashboards, on a VM with 32 cores. Its host withheld 270, 240 and 410 CPU-s during them, and a few short tests ran beside the first.
Zorvane took 7.68, 7.60 and 7.34 CPU-s per million events, and VictoriaLogs 29.6, 31.3 and 35.0. The ratios of 3.9, 4.1 and 4.8 are below the earlier 4.8 to 5.6, which were from a quieter VM.
