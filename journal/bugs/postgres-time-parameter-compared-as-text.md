# A timestamp parameter was compared with a stored time as text

- **Found by:** An independent model tester of the clients and SQL.
- **Symptom:** With noon as `$1`, `ended_at > $1` matched the whole day. `sum(if(ok, $1, $2))` skipped `1.50`. Arrays and `[]byte` matched nothing.
- **Cause:** Every parameter but a number or a boolean was a string, and `T` sorts after the space. Inside a choice, a number kept one reading.
- **Fix:** A declared time type is a cast. Undeclared text with a UTC offset is compared as a time, and as text with strings that hold none. The consumer of a choice selects the reading. Arrays and `bytea` are refused.
- **Cost:** An equality with such a parameter uses no token filter. A string that spells an array or a `bytea` may need `::TEXT`.
- **Left:** A pasted literal stays a string, as in DuckDB.
- **Test:** `TestTimeParametersCompareAsTimes`, `TestChosenParameterHasTheKindThatItsUseNeeds`, `TestArrayAndByteaParametersAreRefused`, `TestStatementAndDeclaredTypesReachTheBackend`.
