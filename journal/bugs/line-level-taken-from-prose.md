# The drop rule `level:debug` still dropped errors that mention `level=debug`

- **Found by** an independent test of [version 2 of searches](../search-versions.md), before its release.
- **Symptom:** `failed to parse config: invalid level=debug` was dropped, as were such lines of Monolog, Apache, .NET and syslog, and events with the status `error`.
- **Cause:** any pair in a line counted, unless a header of a known layout stated another level. It also outranked the status.
- **Fix:** a pair counts only after a header and other pairs, none of which states another level. The status `error` outranks a line.
- **Cost:** a line that has words before its pair, such as `request done level=info`, has no level, unless its header states the same one. A sentence that starts with the pair cannot be told from logfmt. Speed was not measured.
- **Test:** `TestLineHasALevelOnlyAfterAHeaderOrPairs`.
