# One type for each expression

## Problem

Fields have no schema, and most PostgreSQL drivers declare no type for a parameter. The binder therefore kept both readings of a parameter
such as `0` or `2027-01-05 12:00:00Z`, and chose one at each use. A mark followed a timestamp parameter through choices, columns, group keys,
aggregates and windows, and each comparison and sort converted it again. Each of about a dozen fixes taught one more use, and three wrong answers remained:

- `GROUP BY coalesce(exit_code, $1)` with the declared string `0` gave two groups that both printed `0`.
- `coalesce(name, nullif($1, '')) != $1` with `t` dropped the string `true`.
- `GROUP BY coalesce(ended, started + INTERVAL 1 HOUR)` split one instant into a string and a time.

## Decision

A value is converted once, where its expression is bound, so no consumer needs to know where it came from.

- **A parameter is a literal.** A declared type is a cast. Without one it is the quoted literal, which became possible once a quoted literal matched the number
  that it spells. A UTC offset makes it a timestamp or a date. The property test compares each form with its literal.
- **A choice or a union reads its strings as times** if one alternative may be a time. That needed finer types for arithmetic: `build + 1` is a number and
  `a - b` is no time, so `coalesce(release, build + 1)` keeps the release `2027-01-05` a string. A stored value plus an interval is a time.

## Options for an untyped `0` in a group key

pgx sends the integer 0 and the string "0" as the same bytes, and the field may hold either.

| option | verdict |
|---|---|
| The number, as before | Splits the group of stored strings |
| The string | Splits the group of stored numbers, which used to be right |
| Group by the text of the choice | Right for integers, but not for `1.50` or pgx's `t`, and it changes the kind of every key |
| Replace stored values that equal the parameter by it | Right for choices, but one more patch, and it misses unions and `lag` |
| **An error that asks for a cast** | Chosen. A static type carries the fact through columns and unions at no cost |

Sorting and arithmetic need no error, since they read text that spells a number as that number.

## What it costs

An untyped timestamp parameter now has the limits of a `TIMESTAMPTZ` literal. It is NULL beside a string that is no ISO 8601 time, where it
used to compare as text, and all times after 2262 are equal. A choice returns its stored strings as times, in UTC.

## Declared types during a rolling upgrade

The first attempt sent every declared type under the key that cluster version 2 uses for times, since an old coordinator casts a parameter to whatever it finds there.
That failed in both directions. An old coordinator lost the parameter's second reading, so `status = ?` with `setInt(500)` missed `"500"`, which both releases match, and it
refused `NUMERIC`. A new coordinator ignored an old gateway's scalar and text flags. A request now has the three old members beside `ParameterTypes`, and a coordinator reads either.

## Types before execution

pgx, lib/pq and asyncpg describe a statement before they run it, and JDBC does so at its fifth execution. Columns had the pseudo-type `any`,
which asyncpg cannot decode and JDBC looks up in the catalogs. The plan now gives the kind of counts, casts, predicates and the like. The rest is `cstring`, which asyncpg reads as text and
pgx still converts. For JDBC that would turn a `Long` into a `String`, so a session remembers the types of the last portal with the same text.
If they have changed, the execution fails with the error on which JDBC prepares again. Running the statement at its description was rejected: it doubles
the cost, and the parameters are not known yet.

## Rewrites

`TestRewritesDoNotChangeResults` runs generated statements over mixed kinds and tied times, with each rewrite of `plan.Rewrites` off. It found:

- The rewrite that counts equal rows [merged 7 with 7.0](bugs/union-merges-equal-numbers.md).
- `DISTINCT` that is not turned into `GROUP BY` returned 7 for 7.0. It now merges equal rows value by value, as groups do.
- `unnest` in the select list was oldest first over a table, and newest first over a subquery.
- `any_value` followed a subquery's order or not, depending on whether its sort key was a constant or its `DISTINCT` had become a grouping.

A test for one of those fixes also crashed the planner, with a field of a `UNION` of whole events. After the fixes, 12,000 statements showed no difference.
A constant of the wrong kind is refused when a merged subquery exposes it, where a stage would compute NULL. The test skips those statements.
