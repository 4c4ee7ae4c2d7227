# Bounding the work of refusing

This continues [overload.md](overload.md). **The gates at four times the capacity, and those over TLS and HTTP/2, are still missed.**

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
