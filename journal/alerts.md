# Alerts

Nobody could be paged by the store. The aims were 20,000 evaluations a minute on 4 cores, a notification within 15 s at the shortest interval, no
resolution while events may be missing, and no tenant that delays another. The options below without numbers were rejected on paper.

## Where rules run

| option | result |
|---|---|
| A new role | An existing deployment would have no alerts until someone starts it |
| Query workers | They would need to reach the internet, and a worker's memory pressure would stall deliveries |
| Gateways | Built. They are stateless, have the query client and the reply budget, and one is alive whenever the API answers |

The first version gave a gateway's rules only its own path to the workers. With that path cut, its tenants stayed `no_data` while every client's query
worked through another gateway. It now relays through a peer. A gateway that cannot reach a webhook still keeps its tenants.

## What is stored

| option | result |
|---|---|
| The state after each evaluation | 333 writes a second, and a storm when the whole cluster lags |
| Only transitions, by compare-and-swap | Not enough. A paused owner can write `firing` after its successor has loaded `ok`. The successor then sees no change, and never resolves it |
| Only transitions, under a claim of the shard | Built |

With transitions alone, a new owner does not know which windows were evaluated. A fixed replay is either too short for an outage or too costly for a rolling
restart. So each shard has one progress value, written every 10 s, in which a late tenant has its own entry and holds back no other.

`no_data` and `error` are not stored. They would be written for every rule at the moment when the metastore is in trouble. The API asks the owner instead,
and says `no_data` if that does not answer. The price is that the history has no record of them.

One document is a rule's state, history and queue of notifications, so a transition and its notification are one write. Each write repeats up to 50 resolved instances.

## Waiting for ingest

`wait_for_ingest` in each query would hold a tenant's few slots for about a flush interval each. One probe per tenant gives a snapshot that all of its rules then require.
That wait fails while the lag is above 20 s, although ingest does pass windows, so the probe falls back on the reported lag.

## Notifications

A group per rule, as an Alertmanager sends by default, makes `status` at the top mean "any is firing", and repeats the firing ones with each resolution. One instance
per message has one key, and a message that is refused blocks no other. An Alertmanager resolves an alert by itself at `endsAt`, which Prometheus sets a few
minutes ahead. Here that would turn an outage into resolutions, so it is 24 hours.

## Simultaneous firings

The first measurements met both aims with a fifth of the cores, until 3,340 rules of 334 tenants fired in one window. The guess had been that joining one tenant's
writes was enough. But every write of a document changes the total of tenant space, so the whole cluster made about 200 a second, and each tenant needed up to four.
A client now commits the next write of many tenants in one transaction. Alternating runs of `BenchmarkAlerts`, on 3 cores that also had builds at times:

| | median latency | worst latency |
|---|---|---|
| One transaction per tenant | 16.2, 13.9, 15.3 s | 20.0, 16.9, 18.8 s |
| Shared transactions | 13.0, 12.8, 11.9 s | 13.6, 14.5, 12.7 s |

10 s of each is the window. Saving rules did not get faster in these runs (77 to 87 a second before, 53 to 87 after). A tenant's first document waits for its
encryption key, which is the likely cause, and was not examined.

## Mistakes that review found

- `for` was counted from the later of the window's end and the rule's save. With a `delay` of an hour, a new rule stayed pending for that hour.
- A pending instance's values could grow before it fired, and make the state too large to store.
- The columns `4xx` and `5xx` both became `_xx` for an Alertmanager, and were refused even for a webhook.

## What independent tests found

| trigger | effect | change |
|---|---|---|
| One tenant's document key is unreadable when a gateway claims its shards | No rule of any tenant on that gateway was evaluated: a healthy tenant stayed in `no_data` for the 3 minutes of the test | The metastore's client returns encrypted values, and each tenant decodes its own queue of them. A waiting queue holds back the tenant's saved progress, so its windows are made up |
| A window's query fails while the rule catches up | All other missed windows were skipped | Only `query_timeout` skips them |
| A gateway's clock is wrong by an hour | Instances covered the wrong windows | The time is the median of the gateway's and the metastore members' clocks |
| The object store is frozen for longer than `query_timeout` | The window is skipped. With the default of 5 minutes, a freeze of 72 s only delayed the firing | [Below](#timeouts) |

For the clock, the earlier of the gateway's and the coordinator's times was considered. It would let any query worker whose clock is behind move the windows into the past.

## Timeouts

A timeout can mean a query that is too heavy, whose repetition would block all later windows, or an outage, whose windows must be made up.

| option | result |
|---|---|
| Repeat the window until it is 120 steps old | One heavy window, such as that of a burst, would suspend the rule for hours |
| Try the present window, and go back if that succeeds | It can succeed during the outage, from caches or because it has no file |
| Call the query stalled if no task has ended for a while | A task reports only its end, so one long task looks the same |
| **Probe the object store after the timeout** | Built. If it does not answer, the coordinator reports an outage, and the window is repeated as in any other |

The outage can end between the stall and the probe, so a window is skipped only after two timeouts in sequence. The second attempt starts after a probe that succeeded, so
one outage cannot cause both. A rule that is always too slow still runs one query at a time, and goes on in the present after two. Clients' queries get no probe: their timeout stays prompt.
