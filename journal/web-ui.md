# The web UI: no build step, and event text as data

## Problem

`go install` must produce a binary with the UI, so whatever is embedded has to be in the repository. Event text is written by whoever can
make a tenant's service log a line, and the page that shows it holds an API key.

## Options

These were compared by their consequences, not built and timed.

| option | cost |
|---|---|
| A framework and a bundler, with the bundle committed | Build output in every change to the UI, which can drift from its source |
| The same, built by `go generate` | `go install` gives a binary without a UI |
| Server-rendered templates | Completion, drag-to-zoom and follow mode still need most of the script |
| **Plain ES modules with JSDoc types** | One request for each module, and DOM updates written by hand |

The modules won. `tsc --checkJs --strict` gives the type checking that a build would. The charts are one SVG module, because only time
bars and lines are needed.

## Decisions that followed

- **State is in the URL fragment.** It never reaches a server's or a proxy's log, which matters for searches and for the sign-in link, and
  the gateway needs only two routes.
- **Three barriers against markup:** one DOM helper that makes text nodes, an ESLint rule against `innerHTML`, and Trusted Types with no policy.
- **Integers.** `JSON.parse` rounds above 2^53, and Node.js 20, which runs the unit tests, does not pass a reviver the source text. Large
  integers are therefore wrapped in a string with a random marker before parsing. A reply without 16 consecutive digits skips that pass.
- **Stale reads are always allowed and always marked.** Each query sends the newest snapshot that the tab has seen as `min_snapshot`, so
  a panel does not go back in time when another catalog answers.

## What was wrong at first

- `String(value)` and `Number(value)` throw for an array such as `[{"toString": 1}]`, which is a valid field value. One such `level` would
  have emptied the event list. Code now checks the type first, and the hostile-text test has that value.
- `min_snapshot` was one number per tab. A sign-in link to a new cluster at the same address does not reload the page, so every query would
  have got 503. It is now kept per key.
- The cluster page showed the retained records of claims partitions as lag, at the top of the table. They stay for the deduplication window
  by design, so they are listed last and without lag.
- Only some of the reference workload's logs have a `trace_id`, and none names its span, so the demo has its own simulation of a shop.
- `chromedp.KeyEvent` sends a character separately from its keydown event, so `/` was typed into the box that it had just focused. The tests
  send both in one event, as a keyboard does.

## Showing nothing false

A review with realistic queries and failures found some twenty views that were wrong without saying so. Most had one of three causes.

**The UI guessed from the values what only the statement knows.** Every numeric column was a series, so `GROUP BY status` stacked the status
on its count, and the smallest gap between two rows was the bucket width.

| option | result |
|---|---|
| The last column is the value | Breaks `p50, p95`, and `SELECT count(*), status` |
| The reply describes its columns | Exact, but public API that only this client needs, and it must be carried through every subquery |
| **An outline of the statement in the UI** | Chosen. One tokenizer also replaced the masking by regular expressions that added filters. It repeats the names of the aggregates. A bucket width that is no literal gives thin bars, never wide ones |

**A time was taken at the click, not from the result.** Links resolved "Last 15m" again, and *Refreshed at* advanced after a failure. Both now
come from the result on display.

**No answer looked like a good answer.** A poll had no timeout, an unreachable partition counted as no lag, and a node with a lease was green
while it was not ready. Unknown is now a state of its own, and the gateway's list of problems is the only definition of health.

The banner "The metadata store is unavailable" was false too: `allow_stale` gives a stale reply after a delay of 100 ms. The demo's test saw
that on a busy machine, and had been loosened to let the banner pass. The UI now repeats the first stale read without `allow_stale`, and
shows the stale reply only if that fails, so the test is strict again. The repeat first had no timeout of its own, and the test of a real
outage took 42 s instead of 15. It now gives up after 2 s.

For an idle tenant's rate, differences of the accepted counter were considered. They jump when a gateway's counter leaves or rejoins the
sum, so the gateway reports zero after four seconds without a request instead.

## Partial results

- **Buckets.** Dropping a cut bucket would hide the newest errors, and scaling it is wrong for anything but counts and sums. So it is hatched. A bucket within the ingest lag counts as cut.
- **Link and Export.** A snapshot can be read again only for about a minute, so neither can name one. The link ends at the newest row, and the export starts with the loaded rows.
- **Traces without a root.** Grouping all spans by trace needs memory for every trace. The list reads the 100 roots first, and groups only the spans that would outrank the last of them.
