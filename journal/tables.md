# Named tables and limited keys

A model's review as a vendor's platform team found that a customer could not keep audit logs for a year beside debug logs for three days, or give one team only
its spans. A table was one of three numbers, in queue records, pack entries, request IDs and calls.

## What identifies a table

| option | result |
|---|---|
| A number for each tenant's table | The smallest entries. But writers, compactors, `verify` and the names of index objects would need the tenant's declarations to name a table, and a restore that lost a declaration could give its number to another |
| The name as a string | 16 bytes in each segment, and a comparison of bytes in each map lookup |
| An interned name | Built. It has 8 bytes and compares as a pointer. The built-in tables keep their stored codes, so no request ID and no released byte changed |

A name as the identity has one price: a table cannot be removed and declared again, because its old events would return. Removal was left out, and a short
retention empties a table.

The events of a table that the controller does not know are kept. Its view can be older than the declaration, and a restore can lose one.

## Where the limit is enforced

| option | result |
|---|---|
| In each route | Nine routes build SQL around a client's predicate, which can have a subquery. Each would need a parser |
| In the gateway, from the parsed statement | It must repeat the binder's scoping of `WITH`, and any difference is a leak |
| In the coordinator, on the compiled stages | Built. Those are exactly the tables that are listed. The check precedes every cache, so keys share slices, and no cache key changed |

Saved statements cannot be compiled without their parameters. Their check uses the parser's names, and errs towards hiding: an item of `WITH` with the name of a
forbidden table hides its dashboard. It protects only the text.

The first idea for the list of queries was to filter by the tables that each had read. A statement that fails to compile has none, and its text can still have
values of another table. The list filters by the tables of the sending key instead.

An ingest request for an unknown table refreshes the gateway's view before its 404, because agents drop their data on one.

## PostgreSQL's catalogs

The main catalogs are items of `WITH` over a JSON literal, so the engine runs a client's own filters, joins and order. Of the 14 catalog calls that were tried with JDBC 42.5,
12 sent statements, and those use `regclass`, array subscripts of functions or catalogs of indexes. They are recognized by their text and replaced, keeping their
filters. An embedded SQL engine would not have helped with those, and emulating all of `pg_catalog` was out of proportion. Only the versions in Debian 12 were available to test.

## Cost

`zorvane bench --rate 80000 --tenants 1000 --duration 15s`, with the cluster and the driver on three cores of a shared machine, alternately. The two builds differed only in
the new type and in named tables. The ranges overlap, so these runs show no cost, and would miss one below about 10%.

| build | CPU s per million events | stored bytes per event |
|---|---|---|
| Three numbered tables | 11.21, 10.49, 10.22 | 36.0, 36.1, 36.8 |
| Named tables | 10.17, 9.78, 10.89 | 35.9, 35.9, 36.1 |

On the same cores, with a million events of 175 bytes in each table, `zorvane export` took 1.9-2.4 s from `logs` and 2.0-2.5 s from a named table, and `zorvane search` 0.05-0.10 s.
`information_schema.columns` took 0.06 s for those tables, and 0.18 s for 35 empty ones.
