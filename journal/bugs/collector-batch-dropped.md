# One record past a limit cost its whole batch

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** Beside one attribute name of 1,025 bytes, the Collector dropped 2,000 valid records.
- **Cause:** A limit on one event failed the request, and agents treat a 400 as final.
- **Fix:** In OTLP and Loki, attributes past the limit on names or fields are stored as one JSON text in an `_overflow` field, and a value
  past the limit on nesting is stored undecoded. `partial_success` was not used, because it discards the record and Loki has no such reply.
- **Cost:** Those attributes have no fields of their own. An event keeps 8 of its 10,000 fields in reserve.
- **Test:** `TestLongNameIsKeptInTheOverflowField`, `TestExcessAttributesAreKeptInTheOverflowField`,
  `TestValueBelowTheNestingLimitIsKeptUndecoded`.
