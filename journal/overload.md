# Overload control for ingest

[refusals.md](refusals.md) continues this entry. It replaces the design of [pacing.md](pacing.md), whose code is in [experiments/pacer](experiments/pacer). The current figures are in
[refusals.md](refusals.md#short-runs-on-one-busy-vm). Unless stated, figures here are single runs of two or three pairs of blocks on a
cluster of 10 VMs with two gateways of 2 cores, so only large differences are established.

## Problem

On 27 machines, `cda77a7` gave a spike that fit the cluster half of its rate, with a median wait of 5-10 s, while the gateways were half idle.
With pacing off it got all of it at a p99 of 41 ms. At 1.25 times the capacity, goodput was 55%. One storm of 10,000 connections collapsed ingest for good, because each
dispatch walked all waiting tenants. The scenarios had passed, because they did not judge the heavy tenant, and because urgent appends sped up
quiet tenants only in the noisy phase.

## Options

| option | outcome |
|---|---|
| The pacer, with more tuning | Rejected: four passes had produced about 30 mechanisms |
| Fair queueing alone | Enough while there is capacity. Beyond it, queues grow to the memory limit |
| A window per tenant, with one adaptive level | Not built. At 2x, the fair share of Zipf(1.1) tenants is 0.45% of the capacity: less than one request in flight per gateway |
| Priority by a decaying mean of usage | Not built. A new spike would precede the largest steady tenant until it had caught up, for about 0.3 s per spike |
| A permit from before the body is read | Not built. Trickling bodies would hold the limit, and the cost is unknown before the gzip trailer. Only the refusal precedes the body |
| A fixed latency target | Not built. A distant or slow queue would drive the limit to its minimum |
| **One limit on the cost in flight, moved by queueing delay, with a fair queue in front** | Chosen. A grant takes 0.35 µs with 100 waiting tenants, 0.49 with 10,000 and 1.1 with a million. Capacity is 1.13 and 1.17 million events/s with it, and 1.12 and 1.10 without |

For gateway shards, forwarding bodies would not contain refused ones, and a map in the metastore would need quorum and a program that loads it into the load
balancer. A reply header needs neither. With HAProxy and one more gateway as the pool, the shared gateways' processes used 1.49 cores beside `over-capacity`
instead of 2.10, and the quiet median went from 22.8 to 24.2 ms instead of from 24.7 to 29.0. Two pairs could not resolve the p99.

## Each change by itself

| change | without | with |
|---|---|---|
| A refused tenant loses its credit. Simulation at 4x, p99 under the fair share | 933 ms | 126 ms |
| A target delay of 20 ms, not 40. Simulation, quiet p99 beside two spikes | 121-130 ms | 83-87 ms |
| A timeout of 3 s, not 1. Simulation with blocking clients and a 20% dip of capacity for 4 s | 984-2,879 ms; 114-311 refusals under the share | 235-647 ms; 1-5. The cluster showed no gain: 2,260 and 2,088 ms |
| Lease tokens pass only as many requests as they cover. `over-quota`, gateway cores above calm | 0.54; quiet p99 206 ms | 0.37; 72 ms. The first run also had two decode slots |
| A large request releases its permit while it waits for a slot. `awkward`, the largest quiet tenants | 94 refusals; 1,153 ms | 11; 1,086 ms. They also waited for whole large decodes, which have had separate slots since. The scenario still misses its gate |

## What failed

- **Clients that never slow down.** The first scenarios sent every request on time. Goodput was 38% beside `over-capacity` and 42% at 2x, with a quiet p99 of 2.5-2.8 s.
  On these machines receiving and refusing a request costs about 0.3 ms and serving it about 0.9 ms, much of both in the tunnelled network. So at 2x no gateway can exceed 50%.
  The scenarios were then eased to clients that block while they retry, which hid the fault. [Open loop](#open-loop) reverses that.
- **Two decode slots on 2 cores** raised the capacity by 4.5%. Beside `in-quota`, in three runs each, the spike's p99 went from 266-2,260 to 166-1,614 ms, and the quiet ratio from 1.3-1.4 to 1.8-2.6. Not adopted.
- **Half the minimum limit** took the p99 under the share at 2x from 2,088 to 600 ms, and goodput from 89% to 87%. Not adopted: it still missed, and at half of the capacity
  it would be reached at a mean latency of 36 ms, which one slow queue node causes.
- **A spike to 90% of the capacity** had a p99 of 576 ms in one run, and of 4 s with 94% accepted in another. `in-quota` was eased to 75%, and is at 90% again.
- **Other rules for losing credit**, gradually or by backlog size, were no better in the simulation once the timeout was 3 s.

## Wrong guesses

- The simulation charged a refusal 1% of a request, and passed at 4x. The cluster charged a third.
- We took the misses at 2x for a fault of the order in the queue. The same build passed on one gateway of 4 cores. Tenants under the share ask for 70-75% of the capacity, and 10% less capacity lowers the share by about
  60%. So the slower of two gateways, which the driver loads equally, puts them over it. Beside `in-quota`, one gateway was saturated while the other was 40-50% idle.

## A reconnect storm

With the timeout of 1 s, 10,000 connections caused 29,000 refusals and a p99 of 12 s for all tenants. Every request was accepted, and latency was normal 16 s after the storm began.

## Blocking clients

These runs had clients that block while they retry, a spike to 75%, and refusal by predicted wait. Each figure is from another cluster of 10 VMs and 34 cores, with shared hosts, a tunnelled network and the `s3` profile. The gateways are the bottleneck, and the driver loads them
equally, without a pool. The capacity is 1.39-1.50 million events/s with one gateway of 4 cores (over one minute), and 1.04-1.17 with two of 2 cores. `over-quota`, and `over-capacity` on
4 cores, had three pairs. **Bold misses a gate, and most ratios miss the target.** Quiet freshness p99 was at most 6.3 s.

| scenario | gateways | quiet p99 over calm | the ten largest quiet tenants' p99, ms (429s) | the heavy tenant |
|---|---|---|---|---|
| `in-quota` | 1 × 4 | 1.19 (1.03-1.38); 1.30 (0.80-2.11); 1.34 (0.75-2.37) | 47; 83; 88 | All accepted; p99 68; **502**; 69 ms |
| | 2 × 2 | 1.33 (1.11-1.60); 1.32 (0.66-2.65); 1.38 (0.90-2.11) | 99; 71; 83 | Over 99.7% at first try; p99 **2,260**; 266; **1,199** ms |
| `over-capacity` | 1 × 4 | 1.79 (0.96-3.32); 1.55 (0.95-2.51) | 121 (**16**); 150 | 73%; 77% of the spare capacity |
| | 2 × 2 | 2.44 (1.13-5.29); 1.97 (1.27-3.05); 1.85 (0.82-4.16) | 133 (**18**); 95; **746 (209)** | 73%; 80%; **61%** of the spare capacity |
| `over-quota` | 1 × 4 | 1.43 (0.98-2.09); 1.27 (0.61-2.63) | 125; 57 | Its quota, within 2% |
| | 2 × 2 | 2.64 (1.66-4.21); 2.52 (0.56-11.5); 2.23 (0.42-11.9) | 136; **909 (55)**; **420 (20)** | Its quota, within 2% |
| `awkward`, one pair | 1 × 4 | 1.85 | **612 (38)** | 30% of the spare capacity, in events |

Calm over calm was 0.78-1.21. A third run of `over-capacity` on 4 cores did not finish in time, nor did the final check of two `overload-2x` runs there.

| `overload-2x` on | goodput, % of the capacity | p99 of the tenants under their fair share, ms | normal again after, s |
|---|---|---|---|
| 1 × 4 | 95; 94; 96 | 186; 206; 236 | 5; 10; 6 |
| 2 × 2 | 85; 94; 109 | **2,129; 1,065; 1,003** | 35; 5; 7 |

## Open loop

The scenarios are open loop again. **No design below meets the gates on two gateways of 2 cores.** The runs are single and short. The driver lost up to half of its CPU to
steal time, and HAProxy shared its machine.

**The run that stalled was the driver's fault.** It closed idle connections beyond 1,024, and one noisy block left 13,000 in TIME_WAIT, with 16,384 ports. In the second block
it spent 95% of 8 cores in the kernel while the gateways were idle. Keeping every connection used up its 20,000 descriptors instead. It now keeps a bounded pool,
and a wait for it counts as latency.

**A gateway alone cannot reach 85% on this network.** From its machine's CPU counters, a served request costs about 0.87 ms, and a refused one 0.11 ms in the process and 0.19 ms in the
tunnel and steal time. At 2x, the latter alone bounds goodput at 72%. On loopback, a profile gave about 0.06 and 0.56 ms. So no faster path past net/http was built.

| change | result |
|---|---|
| No refusal while a tenant has credit | Rejected. 3,600 requests waited on a gateway, and 7,000 connections were opened to it in 2 s |
| Charging a waiting request on arrival | Rejected. No gain in the simulation without stalls, and 31 of 200 tenants' first scans timed out. The runs below still had it |
| A bounded queue that refuses the longest backlog | Adopted. In the simulation, stalls of 0.4 s beside a spike refuse no quiet tenant. Goodput at 2x is unchanged: 43% |
| A credit of 16 MiB, which a refusal no longer takes whole | Adopted. Simulated with the first two rows' rules, 30 s at 2x with stalls, on a gateway 11% slower than the mean: p99 under the share 508 ms, from 2,971. The largest tenant gets 1.5 requests/s of a share of 4, from 3.1 |
| HAProxy repeats a refusal for 0.5 s | Adopted. Goodput 43% to 74% at 2x, and 41% to 76% beside `over-capacity` |
| No delay of refusals | Not adopted: 53% at 2x, but 38% beside `over-capacity` |
| 1.5 times the minimum limit, and credit raises it by a third | Not adopted. The `in-quota` spike's p99 was 4,013 and 214 ms, against 3,041 and 1,086 |
| The same with two decode slots | 437 and 223 ms, without a 429; quiet p99 105 and 67 ms, against 78 and 64. Promising, but not measured under overload, so not adopted |

One pair of `awkward`, with the first two rows' rules and 16 MiB, met the gates: 186 ms and no 429 for the largest tenants. `overload-4x`, `two-tenants` and a cgroup have no result.

## Decode slots and the order of refusals

Admitted requests queued in the Go scheduler, which knows no tenants. The runs of this section are on disjoint CPU sets of one VM, with two gateways of 1 core, 1,000 tenants and blocks of 6-8 s.
**Other work on the VM moved the capacity between 0.68 and 1.22 million events/s, also within a run.** So differences in goodput below about 20 points mean nothing, and each row is one run per side unless it lists more.
All of these runs passed the check of stored events.

| change | scenario | without | with |
|---|---|---|---|
| The controller grants decode slots from its fair queue | `overload-2x`, direct, at a set capacity of 1.12M: goodput; median and p99 under the share | 64%; 116 and 964 ms | 67%; 45 and 1,551 ms |
| | Capacity | 1.03M | 1.13M |
| Refusal by virtual finish time, not by the longest backlog, and balancing after a wait, not above 1 MiB/s. These two were not measured apart | `overload-2x`, HAProxy, likewise: goodput; p99 and 429s under the share | 87%; 4,093 ms; 1,365 in two blocks | 70%; 131 ms; 0 in one |
| The former alone, which is all that applies without HAProxy | `overload-2x`, direct, likewise | 64%; 4,610 ms; 1,316 | 49%, 44%; 3,228, 1,405 ms; 536, 2 |
| Fair-share refusals are not delayed. Adopted up to 2,000 a second, which still bounds a client that ignores `Retry-After` | `overload-2x`, direct, capacity measured in the run: p99 and 429s under the share | With a delay of up to 4 s: 1,298 ms; 25 | 300 ms; 0 |
| All together, alternating | `overload-2x`, direct, at a set capacity of 0.9M | 76%; 891 ms; 22 | 79%; 1,003 ms; 11 |
| | `in-quota`, direct, likewise: accepted at first try; the spike's p99 | 93%; 5,013 ms | 94%; 5,089 ms |
| All together | `overload-2x`, HAProxy, capacity measured in the run | 82%; 3,041 ms; 302 | 93-107%; 128-223 ms; 0, in three runs |
| | `awkward`, direct, alternating: the largest tenants' median and p99 | 36, 47 ms; 840, 946 ms | 77, 86 ms; 588, 565 ms |

So the gain is established behind HAProxy, and not without it.

- **Slots alone did not fix the tail, which was our guess.** An overload spreads a queue of 280 requests over more than 100 tenants, so a small tenant's burst of three was the longest backlog, and one refusal costs 1-5 s.
- **Three points on a ring of two gateways** put a quarter of the small tenants on one of them, where they had half of their share. Balancing all tenants above 1 MiB/s missed these, and gave up the shards of the rest.
- **Delayed refusals open connections:** 7,500 within 6 s at 2x, with their stacks, page faults and a collection.
- **A refusal still costs about a fifth of a served request** on loopback, estimated from the goodput. The profile at 2x is flat: decoding 46%, system calls 14%, page faults 6%, and the rest in net/http and the handler, where encoding the error is 2%.
  With retries, 2.6 times the capacity arrives, so 85% needs a refusal under a tenth. That would take a second HTTP parser in front of net/http, which was not built.
- **`in-quota` runs at 90% of a capacity that varied by more than 10%.** Its three misses came with capacities of 0.86, 1.09 and 1.19M, and its passes with 0.76, 0.78 and 0.95M. It needs a quiet machine.
- **Small bodies no longer bypass a held slot**, which is the likely cause of the higher median beside `awkward`.
- **In the simulation, slots move all queueing to a spike within the capacity**: its p99 is up to 1.31 times calm, so that case has a limit of 1.5.
- The scan queue uses the same controller, so it now holds one more scan per tenant. `many-scans` was not measured again.

On ten VMs with two gateways of 2 cores, single runs before these changes gave a goodput of 43% at 2x and 41% beside `over-capacity`, or 74% and 76% behind HAProxy, with a quiet p99 of 0.4-9 s.
With slots alone, and all tenants above 1 MiB/s balanced, they gave 52% at 2x, or 75% behind HAProxy, with a p99 of 2.5 s. The final design has not run on separate machines.

## The same design on an idle VM

We expected an idle machine to settle `in-quota`. It did not: with two gateways of 2 cores, 17 measurements of the capacity gave 1.70 to 2.90 million events/s, and steal was 10% of the busy time.
The spike met its gate in three of six runs. No figure below separates the design from that variation.

- **The gain behind HAProxy did not repeat.** With 4,000 tenants and five pairs, `overload-2x` missed 300 ms in both runs behind it and in all three without it. The three passes above had 1,000 tenants and one pair.
  On 1-core gateways, the direct runs had given 69%, 88% and 39%, with 437, 183 and 565 ms.
- **Goodput depends on the block.** Blocks of 6 s gave 80-105% directly. One block of 20 s, with a profiler attached for 6 s, gave 51%. Blocks of 8 s against the highest capacity measured gave 54% directly and 61% behind HAProxy,
  and against that capacity `in-quota` had only 79% and 67% accepted at first try.
- **Profile of that 20 s block.** Decoding fell from 72% of a gateway's CPU at capacity to 40%, and system calls rose from 9% to 19%. It refused 3.4 requests for each that it served. By estimate a refusal took 90 µs, about 30 of them in the
  kernel, and 85% would need under 40.
- **`awkward`,** two pairs against the highest capacity: 344 ms for the largest tenants with every kind, 241 ms with the 25 MB bodies alone, and 162 ms with only the small kinds. A large body is decoded outside the slots.

## Where quiet requests wait

**Method.** One gateway on 2 vCPUs, the other roles on 6 and the driver on 4, which nothing else in the VM used. Data was on a tmpfs, so no sync stalled. The VM's other 20 vCPUs were saturated, and **the host took 4-62% as much as the
12 used**. Flags: `--tenants 1000 --peak-rate 1100000 --seed 1`; one measurement of the capacity over 15 s had given 981,000, with 27% steal. `awkward` had two pairs of 6 s, the storm one of 4 s, and the others one of 8 s. Builds alternated: `87bce16`, and a later
one with the fix for [large requests](bugs/large-requests-delay-others.md), before its refund limit subtracted the actual cost. Every run stored each event once, and no freshness p99 exceeded 3.8 s.

| scenario | figure | before | after |
|---|---|---|---|
| `awkward` | Largest tenants' median / p99, ms | 53 / 256; 55 / 318; 53 / 294 | 33 / 464; 31 / 241; 28 / 128 |
| | Other tenants' p99 | 172; 159; 198 | 210; 116; 90 |
| | Heavy tenant's share of the spare capacity, % | 48; 40; 60 | 44; 50; 69 |
| | Steal, % | 18; 37; 10 | 18; 13; 5 |
| `in-quota` | Largest tenants' p99 | 55; 51; 54 | 40; 44; 76 |
| | The spike's p99 | 344; 186; 125 | 183; 103; 4,013 |
| | Steal | 19; 16; 13 | 10; 16; 29 |
| `overload-2x` | p99 under the share, without a 429 | 133; 166; 141 | 464; 266; 251 |
| | Goodput, % | 86; 71; 75 | 50; 76; 81 |
| | Normal again after, s | 5; 6; 4 | 5; 3; 5 |
| | Steal | 19; 22; 16 | 62; 23; 16 |
| `reconnect-storm` | p99 in the storm | 9,219; 6,328; 5,846 | 7,127; 5,963; 6,328 |
| | Normal again after, s | 7; 5; 5 | 4; 5; 5 |
| | Steal | 26; 5; 4 | 25; 8; 17 |

`overload-2x` has no large request, but looked worse. So the final fix then alternated with its parent commit, which did not repeat that: 325, 194 and 198 ms with a goodput of 77%, 111% and 98% before, and 206, 116 and 318 ms with
93%, 117% and 80% after, at 4-13% steal. The capacity over 10 s was 1.09 million in one run before, and 1.18 and 1.21 after.

Exploratory runs of the earlier build, at a rate of 981,000: `awkward` 232 ms, `in-quota` 43 and the spike 74, `overload-2x` 125 with 104%, and a storm ended after 2 s. With a log of each request's stages: `awkward` 373 ms at 1,100,000, or 218 with a first version of
preemption alone, and `overload-2x` 388 ms with 59% at 1,300,000.

The scripts in `test/knownbugs/isolation` put the cluster and the driver on one or two CPUs. Two runs before and one after gave: large requests 612, 492 and 554 ms; overload 576, 1,551 and 1,130; the spike 554, 5,191 and 194.

**Open, and why.**

- **The largest steady tenant pays for every stall.** It leads the virtual time, so it has no credit, and a newcomer's 16 MiB go first. After one stall of 100 ms it waited 271 ms, and the next largest 150. A reservation would need a history of rates.
- **Refusals are not scheduled.** At 2x a gateway refused 9,500 requests/s and served 3,000, and decoding was 36% of its profile. A request's tenant is unknown until it is read, so no order of admission can take that CPU back, and
  delayed refusals [were worse](#decode-slots-and-the-order-of-refusals).
- **A spike to 90% has only 10% of slack,** and gets all of the queueing when the capacity falls by more. Its quiet neighbors held their gate in all six runs.
- **On a shared CPU the limit never binds.** Beside `awkward` the delay was mostly 30-85 ms with 1-6 MB in flight, against a minimum of 17. A lower minimum was not tried: a noisy disk would then throttle a lone tenant, as the pacer did.

## Figures of this design, before refusals were paced

    [HAPROXY_PORT=18420] PEAK_RATE=0 scripts/isolation.sh --peak-duration 20s --duration 6s --warmup 3s --recovery 3s --check-digests

Disjoint sets of 28 vCPUs on one otherwise idle VM, with two gateways of 2 cores and no pool. The overload had `--recovery 8s`. The capacity was measured before each run for **20 s, not 3 minutes**, and
varied between 1.70 and 2.79 million events/s, with 10% steal time. So goodput can exceed 100%, and a spike to 90% may not fit. Every run stored each event exactly once.

Semicolons separate runs, and bold misses a gate. The *quiet* tenants are the ten largest, which fare worst, or in an overload those under their fair share. Calm over calm was 0.87-1.46.
These runs did not judge the freshness target. Earlier ones had a quiet p99 of up to 6.3 s, and [later ones](#where-quiet-requests-wait) up to 3.8 s.

| scenario | HAProxy | quiet p99, ms (429s) | ratio to calm | heavy tenant's share of the spare capacity, % | goodput, %, or the spike's p99 |
|---|---|---|---|---|---|
| `in-quota` | no | 97; 190; 43 | 1.21 (0.34-4.38); 1.24 (0.78-1.95); 1.30 (1.06-1.59) | 77; 80; 80 | **4,013; 543**; 125 ms |
| | yes | 62; 176; 52 | 1.50 (1.03-2.20); 1.01 (0.96-1.08); 1.40 (0.98-1.99) | 80; 70; 79 | 261; **5,089**; 198 ms |
| `overload-2x` | no | **856 (148); 807 (153); 636 (19)** | 13 (3.1-54); 8.0 (1.9-33); 10 (6.4-15) | | 105; 100; **80** |
| | yes | **1,350 (2,156); 404 (50)** | 33 (3.8-292); 9.7 (5.1-18) | | 87; 85 |

The whole `in-quota` spike is a share of 80%, and **91**-100% of it was accepted at first try; overload control refuses requests inside a quota too. Latency was normal within 6 s of each overload. One direct overload of 20 s, with a profiler attached for 6 s, had a goodput of only **51%**.

The other scenarios had gateways of 1 core on a busy VM, 1,000 tenants, and two pairs, or one at 4x. Their ratios pool the runs, and calm over calm was 0.65-1.07.

| scenario | HAProxy | quiet p99, ms (429s) | ratio to calm | heavy tenant's share of the spare capacity, % | goodput, %, or the spike's p99 |
|---|---|---|---|---|---|
| `two-tenants` | no | 133; **3,041 (516)** | 8.21 (0.46-145) | 80; 79 | 39; 61 ms |
| | yes | 156; 138 | 3.47 (2.15-5.60) | 80; 79 | 45; 47 ms |
| `over-capacity` | no | 121; 61; 75 | 2.41 (1.57-3.68) | 108; 151; 101 | 104; 125; 101 |
| | yes | 76; 223; 72 | 2.22 (1.13-4.34) | 91; 95; 101 | 96; 97; 101 |
| `over-quota` | no | 118; 55 | 2.13 (1.10-4.12) | Its quota, within 1% | |
| | yes | 99; 57 | 1.96 (1.30-2.96) | The same | |
| `overload-4x` | no | 3,292 (39) | 96 | | 38 |
| | yes | 807 (11) | 21 | | 85 |

At that size, with one core for all query workers, three runs missed the panel gate, with **1.0-2.3** s.
In a cgroup of 3 CPUs, `overload-2x` had 107% and **554** ms.

The last two scenarios had one gateway of 2 cores among 12 vCPUs with 5-25% steal time, a tmpfs, and `--tenants 1000 --peak-rate 1100000`.

| scenario | three runs |
|---|---|
| `awkward` | Quiet p99 **464**; 241; 128 ms, without a 429 |
| `reconnect-storm` | Every request was accepted, with a p99 of 6-7 s. Latency was normal 8; 9; 9 s after the storm began |

## Not done

A reservation for a large steady tenant, and writer lag as an input of the limit.
Without a reservation, the largest tenant is the first to wait when another tenant's refused requests saturate a gateway.

## The resulting rules

| part | rule |
|---|---|
| Slots | At most `--decode-slots` small bodies are decoded at once. Further processors serve the network |
| Signal | The queueing delay: the mean latency of admitted requests, less its lowest value in the last 5-10 s. It rises whether the bottleneck is the CPU, a CPU quota, the network or the queue's disks |
| Limit | Falls while that delay is over 20 ms, and otherwise rises while requests wait |
| Order | The waiting tenant that has had least for its `weight` goes first. A request costs its decoded bytes plus 8 KiB, or more if it is slow to decode |
| Credit | A tenant under its share saves up to 16 MiB times its `weight`. That puts it first, and raises the limit for it up to twofold |
| Refusal | Once a third of a second of work waits behind the tenants' oldest requests, the tenant whose backlog would finish last gets 429 before its body is read, which spends its credit. Another tenant's request displaces its newest one. `Retry-After` is spread over 1 to 5 s |
| Timeout | A request that has waited 2 s gets 429, or 503 if the gateway admitted nothing in that time |

Query workers give their `--cpu-slots` to the tenant with the least CPU time per `weight`. Tenants that use
less than the busiest have half as many slots again, at most 4, and start work of about 1 ms even if none is free. On a gateway, bodies over 2 MiB
have that many slots of their own, so no small one waits for them.
