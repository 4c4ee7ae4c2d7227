# Tests that failed by chance

CI once failed on a race in a browser test. One run of CI has hundreds of tests that start processes or use real time, so a
few that fail in one run of a hundred are enough to make it unreliable.

## Methods, and what each found

| method | runs | found |
|---|---|---|
| Each process suite in a loop on 8 cores, two or three suites at once, at load averages of 10 to 240 | About 180 | The last three rows below |
| 3 to 12 copies of a package's unit tests at once, with `GOMAXPROCS` of 2 to 32 | 6 to 900 per package | The first two rows |
| Unit tests stopped for 150 ms at random, about three times a second | 4 to 350 per package | Nothing |
| Property tests with 20,000 cases instead of 100 (7,536 for the catalog's index) | 1 | Nothing. CI now fixes their seed, since a new one in each run tests code that the commit did not touch |
| Browser tests with random delays of up to 400 ms around each `fetch`, and mostly between the test's steps too | 12 | Nothing |

| test | cause | fix |
|---|---|---|
| `TestQuotaSpansGateways`, 1 of 8 | A lease call took over 100 ms, so the successor started a second bucket. The test skipped its check after a fallback, and this is none | The test raises the timeout, and always checks the total |
| `TestClientPortNeedsTheClusterCertificate`, 3 of 8 | `ReadClock` makes one attempt of 1 s | The test retries |
| `TestQuarantinedRecordsAreReplayedOnce`, 1 of 3 | The final check waits for acknowledged requests. No result depends on a quarantined copy that loses its claim, so it could still be waiting for replay | After the usual check of visibility, the test waits until no record is quarantined |
| `TestCompactorPausedBetweenUploadAndSwap`, 2 of 8, and once the `fencing` scenario | The `stop` failpoint sent SIGSTOP to the process and slept for 10 ms. Nothing stops until the main thread gets a core, so the compactor answered its job and left no orphan | The signal goes to the calling thread. In a test program beside busy loops, the caller passed the failpoint 44 times of 60 before, and never after |
| `TestBrowser/healthy/demo_and_status`, 2 of 31 | A snapshot read of over 100 ms marks a dashboard stale, as documented, and the test allowed no notice | That notice must clear at a refresh. An error still fails at once |

The first attempt to reproduce the failpoint's race, with `SCHED_IDLE` and no busy loops, passed it 0 times of 150. The log had settled it already:
the controller gave up on a job 6.8 s after the hit, and pings detect a stopped compactor within 5 s, so that was a later job.

Two runs of `test/operations` at once filled a 23 GB disk, and both failed. One needs about 11 GB.

## Duration

The process suites take 12 minutes in sequence. Running two at once would save up to five, but the three failures of
process tests above all appeared on a machine that was short of cores, so they stay in sequence.
