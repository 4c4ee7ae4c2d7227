# Bounding the work of refusing

This continues [overload.md](overload.md). **The gate at four times the capacity is still missed, and those at twice the capacity over TLS and HTTP/2 in some runs.** [A second pass](#a-second-pass) has the current design, and [the last section](#the-frame-loop-and-the-spike-on-idle-cores) runs on idle cores.

## Problem

From three times the capacity, refusals took the CPU from admitted requests: goodput was about 30%, and quiet tenants had a p99 of seconds. A tenant that ignored `Retry-After` on
thousands of connections did the same alone.

With a refusal that costs ρ of a served request, and A capacities of arrivals with retries, goodput is (1 − Aρ) / (1 − ρ). At 4x, A is about 5.3, so 65% needs ρ under 0.075, and 85% under 0.034.
A served request takes about 380 µs. The kernel alone takes 15 µs for a refusal on loopback, which makes ρ 0.04. So cheaper refusals can just reach the gate, and only fewer arrivals can reach the target.
Every gain in decoding raises ρ.

## Method

`zorvane bench`, one pair of blocks of 7-14 s, and a gateway on one vCPU. *Fake queue* means that the gateway acknowledged appends itself after 20 ms, so that four vCPUs sufficed.
**Every figure is one run, on a VM whose other vCPUs were overloaded.** One build gave 55% and 77% in consecutive runs, so only large differences are established. A second VM ran four clusters at once, and was no steadier.
Four of its runs, one of them without pacing, reported one violation each, whose text was not kept. They took about as long as a timeout that stopped eight others, and a stopped check counts as a violation.
The same scenarios passed the check on the first VM.

## Each change

| change | measured on | without | with |
|---|---|---|---|
| HTTP/1.1 ingest bypasses net/http's server | 4x, fake queue, two decode slots: goodput; p99 under the share | 29%; 4,259 ms | 64%; 502 ms |
| | 2x, second VM, without pacing | 63%; 565 ms | 87%; 1,679 ms |
| The cost of the last minute counts against half of the credit | Simulated step to 6x: p99 under the share | 1,836 ms | 29 ms. A memory of 10 s gave 320 |
| Pacing, together with the first row | Flood on 4,000 connections, second VM: the largest quiet tenants' p99 and 429s | 11,691 ms; 1,953 | 411 ms; 0 |
| A new connection counts in its refusal's cost | That flood through HAProxy with `http-reuse always` | 5,295 ms; 314 | 306 ms; 0 |
| The heap may grow by 128 KiB more for each connection | Flood over TLS and HTTP/2, fake queue: collections; the largest tenants' 429s | 12; 139 | 7; 57, for 260 MB more |

The limit on concurrent handshakes was not measured by itself, nor was the direct path's gain for small requests. A prototype of that path had saved 15-19% of the gateway's CPU.

## The direct path

| option | outcome |
|---|---|
| fasthttp's server | Not built. Every handler would need a second form or an adapter, and exports and tails need net/http's streaming and contexts |
| Give a connection to net/http for good at its first other request | The prototype. Behind a proxy that shares connections, all of them would end there |
| **fasthttp's header parser in a loop of our own, which lends the connection to net/http for one request** | Chosen. net/http alone answers whatever is unusual, and a property test compares the replies of both |

A departed client is detected by a read that starts only after 100 ms.

## When to answer late

A late answer slows only a client whose connections are bounded. A client with an unbounded pool opens another connection for each waiting refusal, and a waiting refusal costs about twice an immediate one, because its connection is cold again.
In a bounded pool that tenants share, it takes connections from the quiet ones.

| design | outcome |
|---|---|
| One share of 20% for all connections | At 4x, 88% of the refusals waited and the shared pool was exhausted: 45% and 3,494 ms, against 55-77% without pacing |
| 5% for connections that no accepted tenant shares, and 35% for the others | Floods were contained, but 2x started it too: 50-73%, against 87% without pacing. `over-capacity` had 77%, and 89% with the final design |
| 20%, at an estimated 50 µs for an HTTP/2 refusal | A flood over TLS saturated the gateway below the threshold. Such a refusal takes 90-130 µs |
| **20% and 35%, then 2% while any refusal waits, with 100 µs for HTTP/2 and 150 µs for a new connection** | Chosen |

A connection counts as shared if its previous request was another tenant's and one of its last 16 was accepted. A flood loses that with its own second request.
The costs are constants, and the real ones varied threefold with the machine's load. Measuring them would be the next step.

## What else failed

- **Sleeping 3 ms before each handshake while requests wait.** Go's client dials for every request that finds no idle connection, so slow handshakes make more of them. At 2x over TLS goodput was 41% with the sleep and 46% without, and a flood had not settled after 12 s, against 8 s.
- **Charging displaced and expired requests** helped in the simulation by itself (453 to 277 ms), and added nothing to the history.
- **Refusing a recently refused tenant's only request early** cut the waiting requests at 4x from 1,500 to 1,175 in the simulation, and changed no latency.
- **A wrong guess:** that collections or page faults explained the cost of refusals. In a profile of 8 s each was under 2%. The rest is flat, and looks like cache misses.

## What stands in the way

- **HTTP/2, and so gRPC.** Two designs missed the gate at 2x: pacing from 5% (50%) and from 20% (37%, and 89% with the fake queue and 1,000 tenants). net/http passes each request between four goroutines and writes several frames for it, about 90 µs in all.
  Tenants that share connections cannot be slowed apart. It needs a server that refuses in the frame reader. gRPC itself was not loaded.
- **TLS.** An overload keeps 600-1,500 requests waiting, and their clients open as many connections, at about 0.5 ms each. Both designs for handshakes missed.
- **Collections.** With 4,000 HTTP/2 connections one takes 0.6 s of CPU. On one core that fills the queue, and the largest quiet tenant, which has no credit, is refused first.
- **4x over HTTP/1.1.** Immediate refusals gave 38-77%, and paced ones 41-61%.
- **A spike to 90%, and huge requests with new names,** met their gates in one run each on the second VM, both before and after these changes: 152 and 79 ms for the spike, and 241 and 162 ms for the largest quiet tenants beside the huge requests.
  On the first VM the latter had 446 ms, all from the first second of an 8 s block. Nothing was changed for them, and their expected failures, in which all roles share one or two CPUs, remain.

## Memory of large decodes

Small OTLP requests could flatten to 0.6 GB whatever `--request-memory-mib` was. Charging the budget of the bodies would let waiting bodies keep a large one from ever being decoded, and half of the minimum cannot hold one typical body of 32 MiB.
So large decodes wait for a second pool of the same size, which also bounds one batch. With 256 MiB, four such requests raise the peak RSS by 362-374 MiB.

## A second pass

One gateway on one vCPU, with the other roles and the driver on three, a tmpfs, no compaction, 1,000 tenants, and one pair of blocks of 8-12 s. [The last section](#short-runs-on-one-busy-vm) has the result.
**The same gateway's capacity was 430,000 to 840,000 events/s, depending on the host.** Goodput is relative to a capacity from half a minute earlier, so it moves by as much. Each figure is one run, and cells are goodput and the quiet p99.
About 55 runs passed the check of stored events, so the four lost violations did not recur and remain untraced.

| change | measured on | without | with |
|---|---|---|---|
| HTTP/2 from a frame loop of our own, on x/net's framer and HPACK | 2x, 16 connections, another VM | 86%, 492 ms, of a capacity of 302,000 | 100%, 318 ms, of 552,000 |
| | A flood on 1,000 TLS connections with HTTP/2, that VM | 12,164 ms | 91 ms |
| The [coalescing poller](coalescing.md) | 4x | 55%, 1,405 ms | 59%, 93 ms |
| | 4x; 2x over TLS; 2x over HTTP/2; the flood, on the other VM | 67%, 83 ms; 93%, 909 ms; 100%, 318 ms; 91 ms | 48%, 1,967 ms; 63%, 1,223 ms; 79%, 1,782 ms; 1,108 ms |
| Refusals for a quota are paced from 4%, and a refusal is charged 40 µs, not 18 | A flood on 4,000 TLS connections: refusals/s; p99 | 8,900; 11,692 ms | 2,400; 9,038 ms |
| After that, handshakes wait in the fair queue as one tenant | The same flood, with a weight of 1: p99 | 9,038 ms | 68 ms |
| | 2x over TLS | 85%, 3,164 ms; 33%, 437 ms | Weight 1: 62%, 5,191 ms. **Weight 4:** 115%, 68 ms |

The poller's two rows disagree. On the other VM, equal HTTP/1.1 code gave 28% and 67% in consecutive runs, so neither row is established. The first row's capacities differ by the host's speed too.

The old cost of a refusal was half of the real one, so a TLS flood saturated the gateway without ever being paced. Handshakes need both outcomes: a flood's must yield to requests, but an overload's
must not, since clients without a connection queue their requests in order of arrival. As a tenant they get a large share while few tenants wait, and a small one once the fair queue is full.

### Designs that missed

| gate | design | outcome |
|---|---|---|
| 4x | The poller | Shipped. 60%, 21% and 52%. A refusal still takes 40 µs, 17 of them in the kernel, and 65% needs under 30 |
| | `Retry-After` stays at 4-5 s | About 8% fewer arrivals: 49% alone, and 72% with the rows above and below. In the simulation latency was then not normal in time after the overload |
| | Refuse on arrival unless a request is well ahead of the last, to avoid displacing one | 55%, as without it |
| 2x over HTTP/2 | The frame loop | Shipped. It missed in the two runs whose capacity was measured in a fast period. Pacing alone had [missed](#what-stands-in-the-way) too |
| 2x over TLS | Handshakes with a weight of 4, or of 1 | The first is shipped, and met both gates in one of three runs |
| A spike to 90% | A queue four times as long | All accepted at first try, with a p99 of 277, 624 and 624 ms, against 88-100% and 288-5,401 ms. Not adopted: it needs more connections in an overload, where it has only two runs. Both passed, against capacities from a slow period |
| | Two decode slots on the core | 71% accepted, 8,026 ms |
| Huge requests | Two decode slots on the core | 300 and 306 ms for the worst group, against 344 and 543. Not adopted, because of the row above |
| | A credit of 64 MiB | 4,344 ms and 153 refusals, probably because the heavy tenant has that credit too |

The five expected failures stay. They put every role and the driver on one or two CPUs, where the kernel's run queue decides. The flood's missed in three of three runs, and the others were not run again.

## Short runs on one busy VM

    zorvane bench --scenario NAME --tenants 1000 --pairs 1 --peak-duration 6s --duration 10s --no-compact --check-digests

One gateway on one vCPU, the other roles and the driver on three, a tmpfs, and no compaction. **The VM was busy:** the capacity, measured before each run, was 480,000 to 840,000 events/s, so goodput
varies as much and can exceed 100%. Every run stored each event exactly once, and no quiet tenant got a 429. The *quiet* tenants are the ten largest, which fare worst, or in an overload those under
their fair share. Semicolons separate runs, and bold misses a gate.

| scenario | protocol | quiet p99, ms | goodput, or the heavy tenant |
|---|---|---|---|
| `in-quota` | HTTP/1.1 | 223; 45; 54 | **88%**; 95%; 100% accepted at first try, with a p99 of **5,401; 4,093**; 288 ms |
| `awkward` | HTTP/1.1 | **344; 543** | |
| `over-quota --spike-in-flight 4000` | TLS and HTTP/1.1 | 223; 81; 105 | |
| `overload-2x` | TLS and HTTP/1.1 | **306**; 183; 141 | 110%; **77%**; 103% |
| | HTTP/2, 16 connections | 103; 194; **522** | 103%; **66%; 54%** |
| `overload-4x` | HTTP/1.1 | 169; **444**; 194 | **60%; 21%; 52%** |

A refusal costs a gateway about a ninth of a served request, and a TLS handshake more than a request. So end TLS at the load balancer where the network
allows it, and let it repeat refusals. [refusals.md](refusals.md) has the causes, and [overload.md](overload.md) earlier runs of the other scenarios.

## The frame loop and the spike, on idle cores

Four clusters ran at once on an idle VM, each with one gateway on one vCPU, the other roles on four and the driver on two. Flags were
`--tenants 1000 --pairs 1 --duration 10s --peak-rate 450000`, and the two builds alternated. The capacity with HTTP/1.1 had been 440,000-590,000 events/s on another such VM. Every run stored each event exactly once.

**Is a frame loop of our own worth its 900 lines?** The other build gave HTTP/2 connections to net/http, and charged their refusals 100 µs. Neither had TLS. Cells are the p99 in ms, and the 429s, of the ten largest
quiet tenants, or in the overload of those under their share. Bold misses a gate.

| scenario | frame loop | net/http |
|---|---|---|
| `over-quota --spike-in-flight 4000`, 16 connections | 45; 37; 38 | 121; **5,509 (507); 3,041 (70)** |
| The same on 1,000 connections | 116; 38; 46 | **9,038 (2,179); 5,191 (285); 927 (4)** |
| `overload-2x`, 16 connections | 179; 43; 48 | **2,351 (58); 662; 554**, with a goodput of **52-72%** |

The frame loop met every gate in nine of nine runs, and net/http in one. So it stays.

An earlier series had `--peak-rate 600000`, which was above that VM's capacity: even with the frame loop, the calm load took 64-84% of the core. **Both missed a gate in all nine runs.** The frame loop's largest tenants had 760-8,186 ms beside a flood,
and net/http's 9,591-33,396. So a flood of 4,000 streams needs about 0.2 cores of slack, and pacing does not protect a gateway that lacks them.

**A spike to 90% misses its own p99 when 90% does not fit.** Cells are that p99 in ms, and the gateway's mean use of its core during the spike.

| capacity | `minQueueFactor` of 4 | of 16 |
|---|---|---|
| Set to 450,000 | 76 (0.80); 45 (0.70); 50 (0.76) | 59 (0.77); 48 (0.73); 121 (0.78) |
| Measured for 6 s before each run | **318** (0.88); **5,089** (0.87); 63 (0.78) | 101 (0.83); 210 (0.91); **4,013** (0.95) |

All eight runs at up to 0.83 passed, and three of the four above missed. The host withheld CPU in the second row. The spike gets all of the queueing, and under half of the service. So by the time that the queue is full,
it has waited 0.4-0.7 s and has missed the gate already. A longer queue only postpones the 429s, whose `Retry-After` makes the p99 4-5 s, and the last run filled it too. It was not adopted.
