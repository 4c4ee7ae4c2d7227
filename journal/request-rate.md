# Sharing a bucket's request rate

## Problem

S3 serves about 5,500 reads a second for a partition of a bucket, and refuses the rest alike for every tenant. Each request backed off alone, and a
tenant may have 192 reads in flight on each worker. So a scan kept the store refusing, and a panel of 20 reads waited for the unluckiest of 20 backoffs.
The fault profile had no rate limit, so no test showed it.

`TestScanLeavesTheRequestRateOfOtherTenants` simulates 10 s with the real client: panels make 3,000 reads a second, and one tenant scans on 1 of 4, 4 of 4 or
16 of 16 workers. The start of the scan is inside the run and decides the p99. The roofline is a panel p99 of about 115 ms, with 2,500 reads a second left for the scan.

## Options

Panel p99, and the scan's reads a second. Three runs each; a dash was not run.

| design | 1 of 4 | 4 of 4 | 16 of 16 |
|---|---|---|---|
| Backoff only | 5.3-5.5 s; 2,515 | - | - |
| One cap for all flows of a node, from 1,000/s | 0.23-0.32 s; 780 | - | - |
| The same from 4,000/s | 0.38-0.55 s; 1,270 | 1.5 s; 570-640 | - |
| A rate for each flow, cut to 0.7 of what it sent | 0.51-0.62 s; 1,800 | 2.4-2.6 s; 1,250 | 5.2-5.5 s; 1,610 |
| Cut to 0.7 of what was served | 0.22-0.29 s; 1,800 | 0.68-0.69 s; 700-790 | 2.6 s; 1,500 |
| **And retries wait for the flow's rate too** | 0.22-0.30 s; 1,980 | 0.35-0.38 s; 1,530-1,610 | 0.35-0.37 s; 1,980-2,070 |
| That, with a cut to 0.85 | 0.33-0.34 s; 1,940 | 0.50-0.60 s; 1,850 | 0.38-0.44 s; 2,050 |
| That, with 0.7 at most every 500 ms instead of 200 | 0.25-0.33 s; 2,020 | 0.69-0.70 s; 2,030 | 0.67-0.69 s; 2,140 |

- A cap that starts at a constant is wrong for every size but one. It descended too slowly or too far.
- **Wrong guess:** that limiting new reads is enough. With 3,072 reads in flight, their retries alone exceed the store's rate for seconds. That change gained the most.
- Tokens reserved ahead by 192 waiting reads delayed each cut, so only one read of a flow holds a reservation.
- A sample that ended after 50 requests spanned the idle time before a scan, so the scan was cut to the floor. Samples now end by time.
- A fixed threshold on small samples took 3% of random 503 replies for an overload, and slowed a scan from over 5,000 to 1,350 reads a second. The threshold
  is now 5% plus three standard deviations.
- Shrinking the worker's read slots was not built. A slot is held during a backoff, so the signal would lag, and a worker with only panels would shrink too.

On real processes under the profile `throttled`, four tenants scanned beside a fifth (`TestScanDoesNotKeepTheStoreThrottling`, 8 s from the first refusals):

| | refused for 100 served | slowest query of the fifth tenant |
|---|---|---|
| Without the limit, two runs | 68-71 | 455 and 764 ms |
| With it, three runs | 12-17 | 197-227 ms |

## A scan at the store's rate

A two-column scan of 11,000 reads took 2.4 to 5.9 s on 24 cores, where the store's rate allows 2.0 s, and fewer cores were steadier. It had two causes. `simulateLoneScan` has each worker make its part of the reads.

**Workers that were cut too far.** The first burst of some workers meets a store that the others have exhausted, which cut one to 27 reads a second. It then grew by 10% a second, and the scan
waited for it. Now the step grows with the time *t* since the last cut. At least four seeds each:

| growth | 4 workers, s | 16 workers | panel p99 beside a scan, three shapes |
|---|---|---|---|
| Constant | 2.3-2.6 | 7.5-9.2 | 0.28-0.36 s |
| Constant, and no cut below half of the limit | 2.1-2.2 | 7.2-8.1 | 0.21-0.52 |
| **Times 1 + 4*t*** | 2.0-2.1 | 3.1-3.3 | 0.33-0.38 |
| Times 1 + 4*t*² | 2.0-2.1 | 2.8-3.1 | 0.38-0.54 |
| Times 1 + 10*t*² | 2.0-2.1 | 2.3-2.5 | 0.39-0.52 |

It costs the panels beside a scan on one of four workers: 0.33-0.35 s, from 0.22-0.30.

**Wrong guess:** that this was the cause. On 32 idle cores, three alternating runs of two scans took 2.5-4.6 s before and 2.3-5.7 s after on 4 workers, and 2.6-6.2 and 2.6-5.8 s on 12.

**Stalled retries.** The simulation lacked the profile's stalls of 1 to 5 s, in one read of 1,000. A hedge hides them, but a read that had been throttled once got none, and a scan retries about 3,000.
With stalls the simulation took up to 4.8 s. Such a read is now hedged, after it has waited for its flow's share, and the simulation takes 2.0-2.2 s. On real processes, 1,100 reads under the profile `throttled` on 4 shared cores,
three alternations of four scans took **2.3-5.8 s before and 2.2-2.9 s after** (medians 3.0 and 2.6). The run on 32 cores was not repeated.

## More prefixes, or fewer reads

At 5,500 reads a second, a scan of 23 billion rows takes 32 s. Neither way out was built.

- **Other names.** Amazon [says](https://repost.aws/knowledge-center/s3-object-key-naming-pattern) that S3 adapts its prefixes to a sustained rate, and that naming patterns are no longer needed. Names have 64 random bits
  after `packs/`, so each split of that range halves the load. Only our fault profile counts by the part before a slash, so `p00/` to `pff/` would have improved the benchmark and, as far as we can tell, no bucket.
  Dashboards at full size make 11,000 reads a second, so their bucket has been split before any scan starts. Each `object-store` node has a limit of its own.
- **A column's chunks together across 8 row groups** would make a quarter of the reads for two columns. But one whole event would then take about 20 reads or 8 times the bytes, and ID searches and incident queries read whole events.

## What remains

- Shares are per tenant and worker, so a tenant with a larger shard gets more.
- The limit reacts after the first refusals, so the start of a scan still costs others a few hundred milliseconds. The sawtooth leaves 15-40% of the spare rate unused.
- Uploads and writers' reads are not limited. Nothing ran against Amazon S3.
