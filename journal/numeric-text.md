# Text that spells a number

## Problem

Logfmt, Loki metadata, nginx and CSV files send numbers as strings, and Grafana quotes its variables. The first rule was that
different kinds compare as NULL. It was documented, and wrong for logs: `max` of "9.5" and "101.5" was "9.5", `avg` was NULL,
`status >= 500` counted 0, and `status IN ('500', '503')` matched no number. Only extracted text and parameters were converted,
by about 300 lines of the binder, which chose a conversion for each form of operand.

## Decision

The kernels read a string as the number that it spells, for each value. `value.ReadNumber` is the one definition.

| option | result |
|---|---|
| Convert at ingest | Not tried. It changes "007", and does not reach stored files |
| Wrap operands in a conversion when binding | What extracted text had. A wrapped field cannot be pruned, and each new form of comparison needed another case |
| Convert in the kernels | Chosen. A typed loop runs when the column has the kind of the constant, so clean columns take the same path as before. A constraint only gains kinds: a number can match in a string chunk, without a token, since 500 has many spellings |

- Two strings are equal only if they are the same, but `<` reads both as numbers if it can. Otherwise `request_time > '5'`
  would omit "12.5". Equality is therefore not transitive, so a join hashes the spelled value and then tests each pair.
- A string constant differs from a number that it does not spell, where two fields give NULL. The first thing that a user writes
  after the warning about "-" is `x != '-'`, which returned no row. Making every such pair unequal would have changed `status != 200` too.

## Order

`min`, `max`, `arg_min`, `arg_max`, `least`, `greatest` and `ORDER BY` share one total order, so no merge order can change a result.
Numbers come first in both directions, as NULL comes last in both. An order in which a placeholder is on one side of the
numbers makes either `min` or `max` the placeholder. A majority of kinds was rejected: `upstream_ms` is mostly "-" behind a cache.

The sort keys of numbers and times keep their bytes, because page cursors hold them.

That order first broke span IDs. One in 1,800 has only digits, so `ORDER BY span_id` and `max(span_id)`, which the query
benchmark compares with DuckDB, started with those, and paging by `span_id > last` skipped rows.

| option | result |
|---|---|
| Digit strings of 16 or 32 characters sort as text | `max` of "9007199254740993" and "100" is "100" |
| They form a class above all numbers | Wrong beside a larger stored number |
| Fields named `span_id` sort as text | Needs a type through subqueries, and misses other names |
| Hexadecimal strings of those sizes sort among the numbers, where their bytes put them | Chosen. Both orders stay exact |

Shorter hexadecimal IDs cannot be told from words, so those that have only digits sort first.

### Keyset paging has no fix

`WHERE code > 'last' ORDER BY code` returns each row once only if `>` is the sort order, so `>` on strings must be a total order. Three requirements exclude that:

1. Numeric text compares as numbers: `request_time > '5'` has "12.5". So "9" < "10".
2. Other text compares by bytes.
3. Numeric text compares with other text by bytes, as `day >= '2027'` and `version >= '2'` need. So "10" < "1a" and "1a" < "9".

The first and the third give the cycle "9" < "10" < "1a" < "9". Each total order gives one up:

| order | what breaks |
|---|---|
| Bytes throughout | The first: "9.5" is above "101.5", which was the original bug |
| Numbers before other text, in `>` too | The third: `day >= '2027'` matches "2026-12-31", and `status >= '500'` matches "-". With `DESC`, numbers are first as well, so paging still fails |
| Natural order, by runs of digits | The second and third: "9a" < "10a" reorders IDs and hashes. Signs, fractions and exponents still need the first rule |
| Bytes if the column has any other text | One new "-" changes the meaning of a statement, and the answer depends on the time range |
| `>` follows the sort order only in a statement that sorts by that key | Adding `ORDER BY day` changes which rows `day >= '2027'` matches |

So the product reports the case, and `'#' || code` makes every value other text, for which both orders agree. Span IDs, trace IDs, numbers and other text are
four classes within which they agree, and an ID of only digits is in two. The warning appears if the values of the key have no class in common.
It sees only a comparison in the same `SELECT` as the `ORDER BY`, after subqueries are merged.

## Skipped values

Each accumulator counts its numbers and other values over all groups. The counts are a piece of the partial result, so cached
results have them. A count for each group would be exact for `min`, `max` and quantiles, which use other values in a group without
a number. It would cost memory in every group, so the warning states that exception instead.

## Bounds with units

The search `took:>200ms` compared text, so it matched `90ms`, and its warning advised a bound that matched nothing. A bound is now a
number, a quantity or text. Durations and sizes convert their units; any other unit matches only itself.

A stored number has no unit. Refusing such a search would depend on the data, and so on pruning. The field's name often has the unit,
and sizes are nearly always bytes. Durations are seconds in nginx, nanoseconds in ECS and milliseconds elsewhere, so without a unit in
the name they do not match, and a warning counts them. A bound without a unit beside a stored duration is milliseconds.
Comparing only the digits was rejected, since `took:>200` would then match `900µs` and omit `1.5s`.

## Scans for warnings

The warnings about paging and about plain numbers concern rows that the comparison rejects. Counting them in the statement's own scan would make the warning depend on pruning:
the last page, which skips the most, prunes every file. So each has a second scan with the other conjuncts of `WHERE`, over the times that decided the result.
It omits the bound, so all pages share its cached results. Other statements have no such scan.

Over 75,000 events without the result cache, in three alternating runs on three cores:

| statement | before, ms | after, ms |
|---|---|---|
| A page by a string key | 1.5 to 1.9 | 3.5 to 4.2 |
| A page by an integer, with an untyped parameter as its bound | 0.6 to 0.8 | 1.3 to 1.6 |
| `duration:>200ms` over plain numbers, which pruned every file | 0.1 | 1.0 to 1.3 |

## Cost

Alternating runs varied by 40% on a shared machine, which hid every effect. Running the old and the new binary at the same time on one core,
on three cores, gave pairs that mostly agree within 5%. In `BenchmarkQueries` and `BenchmarkTinyFiles`, no median of the other 28 queries rose by over 3%.
The three that sort or take extremes of IDs and other text are slower, because each distinct string is classified:

| query | new time / old time, in three pairs |
|---|---|
| `UniqueKey`: 500,000 groups whose ties are ordered by `span_id` | 1.14, 1.13, 1.14 |
| `SortedRows`: 100,000 rows whose second key is `span_id` | 1.12, 1.12, 1.05 |
| `StringExtremes`: `min(message)`, `max(trace_id)` and `max(service)` | 1.28, 1.26, 1.33 |

`StringExtremes` first took about 1.7 times as long. The count of skipped values now reads the sort prefixes instead of the strings, and
visits the rows only of a mixed column. Removing a branch from the position of an ID gained little.

## Releases

A worker compiles a task's SQL itself, so workers of two releases would merge answers of two rules. The task procedure has a new
name. To a coordinator of either release, a worker of the other is unreachable, and the task moves on. A new coordinator's
last attempt is on its own node. The result cache is only in memory.
