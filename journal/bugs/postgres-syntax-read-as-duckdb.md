# The PostgreSQL port read shared syntax as DuckDB does

- **Symptom:** `message ~ 'timeout'` matched only the whole value, and `errors / 0` sent `+Inf`, which JDBC cannot parse.
- **Others of the kind:** `LIKE` had no default escape character, `SIMILAR TO` took a regular expression, `::NUMERIC` rounded to three digits, `::FLOAT` to
  single precision, and `extract(second ...)` dropped the fraction. `$$text$$` was a field, and `E'...'` a syntax error.
- **Fix:** The request names a dialect, and the parser translates those forms. A non-finite float is NULL, as in JSON. Changing `~` everywhere was rejected,
  since the HTTP API documents a full match.
- **Kept:** `7 / 2` is 3.5 and NULL sorts last. Released dashboards depend on both, and a field's kind can vary by row, so integer division would too.
- **Test:** `TestDialectsReadTheirOwnSyntax`, `TestNonFiniteFloatIsNull`, `TestPostgresClients`.
