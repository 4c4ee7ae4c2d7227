# The web UI showed wrong figures and lost input

A review of `cda77a7` with realistic queries and failures found these. [web-ui.md](../web-ui.md#showing-nothing-false) has the common causes.

| symptom | fix | test, under `TestBrowser` unless named |
|---|---|---|
| A numeric group key was plotted as a value. Sparse buckets were hour-wide bars, 99.958% was 100%, and a top list was cut without a notice | Keys are labels, bars have their bucket's width, and a cut list says so | `panels` |
| A link had another time range than the result | It takes the result's range | `links` |
| The Cluster page stayed green during outages, and *Refreshed at* advanced after a failure | Polls time out, and the page shows the gateway's problems | `TestGatewayOutage`, `TestQueueOutage`, `TestObjectStoreOutage` |
| An idle tenant had a rate of 6.66e-206 B/s, and a raised quota stayed marked | An idle rate is 0, and only current throttles are marked | `usage` |
| Typed text, the range or another user's panel was lost | Drafts survive other controls, and a save changes the stored dashboard | `drafts`, `concurrent edits` |
| `WITH` and a misspelled `FROM` ran as a search, the picker cut a condition on `_time` silently, and February 30 was March 2 | They are SQL, get a note, and are refused | `misread input` |
| Follow dropped events without a notice, and an export dropped a column of equal name | Follow counts them, and the column gets `_1` | `omitted data` |
| A search hit opened another span, and a span's `msg` logs had no text | The link selects the span, and `msg` is shown | `span selection` |
| A restart with `--demo` filled the past 20 minutes again | The demo continues after its earlier events | `TestDemoRestartAddsNoHistory` |
