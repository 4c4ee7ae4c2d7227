# CSV rows with different event IDs were dropped as retries

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** Of 25 rows with the IDs `1042.1` to `1042.25`, 23 were stored. A regrouped retry with the ID `12,345` was stored twice.
- **Cause:** The ID column was typed like any other: `1042.10` became the float 1042.1, and the other rows of a request decided whether `12,345` was a number.
- **Fix:** A cell of the `event_id_field` is a number only if it is that number's shortest spelling, and otherwise a string. `zorvane ingest` converts tables itself, so `/v1/identity` names the field.
  Making all IDs strings was rejected: it changes the key of every numeric ID, so overlapping imports would be stored twice.
- **Cost:** IDs such as `7.0` and `1042.10` are now strings, with other keys, so their regrouped retry across the upgrade is stored twice.
- **Test:** `TestEventIDOfATableDependsOnlyOnItsCell`, `TestTableKeepsTheSpellingOfEventIDs`.
