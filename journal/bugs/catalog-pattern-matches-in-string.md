# A string that quoted a catalog query got the catalog's answer

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** On the PostgreSQL port, a search for Grafana's query of `information_schema.tables` returned the table names.
- **Cause:** The patterns matched anywhere in the text.
- **Fix:** They apply only if the lexer finds that word outside of strings and comments.
- **Test:** `TestStatementAndDeclaredTypesReachTheBackend`.
