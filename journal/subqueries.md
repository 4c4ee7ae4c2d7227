# Names, static types and subqueries

## What a name means

`logs.level` meant the field `level` until one event with a field `logs.level` arrived, and an alias in `WHERE` changed its meaning in the same
way. That imitated DuckDB, where a column wins, by counting the field before each such query.

| option | result |
|---|---|
| Always the field, as in standard SQL | `SELECT lower(level) AS l ... WHERE l = 'error'`, the common form, would return no rows |
| Always an error | Breaks the same queries, loudly |
| **The qualifier or the alias, unless the statement itself reads that field** | Changes only an alias that hides an unrelated field. `logs.name` reaches that field, and the extra query is gone |

Within a select list, a name that is a whole item stays the field. The first version resolved it to an earlier alias, and an existing test showed
that `SELECT n AS level, level AS l` then returns `n` twice.

The alias of a literal is an exception in `WHERE`: see [the bug](bugs/constant-alias-disables-where.md).

## Static types

No stored field is a time or an interval, so `hour(started_at)` and `t1 - t2 > '1 hour'` were NULL for every possible event. The binder now tracks five
coarse types, and inserts a conversion only where the call would otherwise always be NULL. `_time` is known to be a time, so its kernels are unchanged.
The difference of two string fields is an interval only at run time; a numeric aggregate of it fails and names `epoch`, instead of skipping every row.

## Unknown fields

A second query that counts the named fields would double the fixed cost of a panel. Each scan instead reports a bit per named field from the footer that it
has read anyway, and the result cache keeps those bits. A file counts as a whole, so a field that only its events outside the range have gives no warning.

## Subqueries

| option | why not |
|---|---|
| Embed another SQL engine for the outer query | Its types, functions and NULL rules would differ from those of the inner query |
| Write inner results as a segment, and scan that | Segments hold neither times nor intervals in fields |
| Exchange rows between workers | Needed only for joins of raw tables. It was [added later](partitioned-merges.md) |
| **Stages at the coordinator** | Chosen |

A statement compiles to numbered stages. One that scans is an ordinary plan, with its pruning and result cache. Any other feeds boxed columns to the same
executor, so grouping and sorting exist once; only joins, windows and `unnest` are new operators. A projection merges into its consumer, and the values of
`IN (SELECT ...)` are compiled in as literals, so they use the token filters. `SELECT *` in a stage carries only the fields that later stages name.

The catalog lists only its newest snapshot. So all stages are listed before any runs, files with only newer events are dropped, and the statement restarts if a
merge mixed both in those milliseconds.

Gap filling is DuckDB's `generate_series` with a `LEFT JOIN`. A function of our own would have been less code than joins, but no other engine could check it.

## Large inputs

| statement, on 10 million logs and 2 million spans | first version | change | after |
|---|---|---|---|
| Count by `unnest(tags)` | Refused after 3.4 s, at 5 million rows | A stage under an aggregate groups by its used outputs, and sends counts | 0.19 s |
| `QUALIFY row_number()` over all spans | 9.0 s | Sort partition numbers and key prefixes instead of boxed values | 2.9 s |

The second still sends every span to one worker. A top-k per partition in the scan would remove that, and is not built.

## EXISTS

`NOT IN` cannot find the spans without logs, since one log without a trace ID makes it NULL. `EXISTS` with one equality is bound as
`(outer IN (SELECT DISTINCT inner ...)) IS TRUE`, so its keys prune files, and the outer query stays a scan that can use `search`.
A semi join of two stages would take any condition, but would limit the outer table to 5 million rows before its filter. It was not built.
Other correlations are refused, with a hint to use a join.
