# Package boundaries

## Roles

The gateway imported the coordinator, worker, engine, catalog and deduplicator, the writer imported the deduplicator, and the
controller imported the compactor, nearly always for messages and clients. These now have packages of their own.

A rule on the top-level groups alone cannot hold: the controller (`metadata`) needs `ingest`, and the writer (`ingest`) needs
`metadata`. So `test/architecture` puts the libraries of each group in layers, and all servers side by side above them.
`storage/verify` needs the catalog's replica, which shares unexported state with the catalog's server, so it receives one as an argument.

## The engine

`query/exec` was one package of 42 source files. It is now `vector`, `codec`, `scan`, `sort` and `aggregate` under the executor.
Only the expression evaluator calls a row group through a new interface, once for each expression. `sort` and `aggregate` import
`scan` instead of hiding it too, because a closure that passes through an interface escapes to the heap. The cost is that `vector`
exports its fields.

CPU time per operation (`getrusage`) of the 30 benchmarks in `query/exec`, after the split divided by before, with `GOMAXPROCS=1`
on a loaded machine of 32 cores:

| method | pairs | geometric mean of the medians' ratios | range |
|---|---|---|---|
| Both binaries at once, unpinned | 6 | 0.995 | 0.90 to 1.06 |
| Each pair pinned to one core | 4 | 1.008 | 0.97 to 1.08 |
| Likewise, the four cases above 1.03 alone for 15 s | 3 | 1.008 | 1.00 to 1.02 |

Unpinned runs of one binary differed by 20% and more, so they could not show a small loss. Two processes on one core get the same
interference while they run the same case. Allocation counts of the pinned runs are equal within 0.2%.
