# Isolation under saturation

## Problem

Admission, placement and fair queueing each passed their own tests, but had never run together near the peak. The first scenario
runs, on 9 cores at 60% of a peak of 2.2-2.5 million events/s, missed by an order of magnitude (p99 in ms, calm → noisy):

| scenario | neighbors' ingest | neighbors' panels | largest tenants' ingest |
|---|---|---|---|
| `over-quota` | 40 → 119 | 179 → 1,750 | 83 → 1,007 |
| `in-quota` | 40 → 85 | 124 → 1,499 | 63 → 2,108 |
| `scan` | 46 → 59 | 119 → 2,525 | 109 → 238 |

Part of that was the driver's fault (see below). The rest has one cause: fair queueing orders work inside a process, and a request
passes through many. At 60% of the peak the machine is already 65-80% busy, because partial load batches less. A tenant that fills the
remaining slots saturates it, and then every hop waits for the kernel: the mean run-queue wait per time slice of a gateway thread rose from 0.2-0.4 ms to 0.6-1.1 ms.

## Options

| option | outcome |
|---|---|
| Fixed division of cores | The first version. It did not prevent saturation, and gave a query worker one slot on 9 cores |
| Kernel priorities by role, with credit and a reserved slot | Not enough: `in-quota` still gave 41 → 218 for ingest and 155 → 969 for panels. Quiet and noisy tenants share each process |
| Low-priority threads for heavy tenants | Not built. An unprivileged thread cannot regain its priority, and one that is descheduled stalls Go's collector |
| Pace the busiest tenants by idle CPU and append latency | Chosen. It limits how fast the scheduler's virtual time advances, so it needs no classification and keeps shares by weight |
| Run-queue wait as the signal | Rejected: calm and saturated differ by only 2-3x, with no natural threshold |

## What each mechanism gains by itself

Each row switches one off, in a binary built with `-tags failpoints`:

    ZORVANE_FAILPOINTS=disable/pacing=error taskset -c 0-8 zorvane dev --data-dir /dev/shm/z &
    taskset -c 9-11 zorvane bench --data-dir /dev/shm/z --scenario scan --peak-rate 2200000 --tenants 1000 \
        --duration 15s --warmup 5s --ramp 3s --scan-events 1000000

The figures are the neighbors' p99 in the noisy phase, in ms. Calm values were 27-34 for ingest and 102-153 for panels. Each row is one run, on
a VM whose other 20 cores were overloaded, so a difference under about 20 ms (ingest) or 40 ms (panels) is noise.

| scenario | switched off | ingest | panels | freshness | note |
|---|---|---|---|---|---|
| `over-quota` | nothing | 41 | 121 | 4,419 | 249,000 events/s accepted, with the burst. The largest tenants' ingest had 242 |
| | `admission` | 38 | 115 | 3,385 | 599,000 accepted. Pacing protects latency without it |
| | `refusal-delay` | 81 | 145 | 3,431 | 234,000 refusals instead of 33,000 |
| | `fair-scheduling` (with pacing) | 62 | 126 | 3,317 | |
| `in-quota` | nothing | 48 | 138 | 3,773 | |
| | `shuffle-sharding` (with overflow) | 55 | 148 | 7,065 | Shared backlog 500 MiB instead of 138 |
| | `fair-scheduling` | 384 | 142 | 6,898 | |
| | `pacing` | 52 | 108 | 4,301 | |
| | `scheduling-classes` | 40 | 129 | 3,791 | |
| `scan` | nothing | 35 | 150 | 3,400 | 80 scans |
| | `fair-scheduling` | 35 | 560 | 3,786 | 131 scans |
| | `pacing` | 32 | 398 | 3,488 | 96 scans |
| | `scheduling-classes` | 37 | 121 | 3,173 | |

So admission enforces the quota, placement protects freshness, and fair queueing and pacing protect latency. Pacing costs a sixth of the scans.
Two gains are unproven: that of pacing for an ingest spike on 9 cores, and that of the kernel classes once pacing is on. The classes
stay because these runs end before compaction starts, and pacing needs their nice values to tell deferrable work from the rest.

## What failed

- **Charging wall time.** One stall of a light tenant's thread was charged to it, and pacing multiplied it. Thread CPU time alone did not fix the
  2-core spike (665 → 522 ms). A lower minimum rate (4% of the slots, from 10%) with writers at nice 6 did: 84 ms. Those two were changed together.
- **Only CPU as the signal.** On 24 cores with a real disk, a spike took ingest p99 to 1,193 ms with a quarter of the cores idle. With append latency as a
  second signal it is 715 ms, still a miss. A likely reason is that an interval in which no append ends counts as uncongested.
- **One reserved slot.** Large decodes cannot be interrupted and held two of three slots. One reserved slot for each took `awkward` from 68 to 49 ms.
- **The descriptor table.** Stalls at the start of each spike looked like the reservation of overflow partitions, which happens in the same
  second. A trace showed `accept4` and `openat` blocked for 25-35 ms, as when the kernel doubles the table and waits for an RCU grace
  period. The pacer made it worse by opening `/proc/stat` under the scheduler's mutex. The table now grows at the start, and the file stays open.
- **The driver.** It refreshed dashboards in order of tenant size, so the largest all refreshed within 300 ms; it now shuffles them. A peak measured
  without dashboards put the calm phase at 85% of the CPU. And generating events cost it as much CPU as the cluster, so bodies are now pooled.

## Open

[pacing.md](pacing.md) takes up the ingest items.

- With ten noisy tenants, the minimum rate applies to each, so together they saturate the machine. An aggregate minimum would protect small
  tenants, but would starve large steady ones further. Telling the two apart needs history, which `weight` does not have.
- The panels' miss beside scans on 24 cores was not diagnosed. That VM's CPUs also waited 19 s for its host during the run.
- `query-weights` was within 6% in an early run with 1 million events per tenant, and 35% off in the last one with 3 million. Each tenant then
  has only a few compacted files, so uneven hashing to workers is the likely reason; it was not confirmed.
- The gateway's collections take about 35 ms and showed in traces at the remaining stalls of `awkward`.
- Packing backlogs separately in the writer has a unit test, but its gain was not measured by itself. The placement thresholds were not varied.
