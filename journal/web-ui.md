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
