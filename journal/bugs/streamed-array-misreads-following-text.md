# An export after a truncated one is read as one of its values

After a cut just behind a comma, colon or opening bracket, an appended export is a valid value. `zorvane ingest --assume-complete` stored it as one event or message, with status 0.

- **Tried, and undone.** In an array that had had commas, an object that filled a line without a comma before it counted as a separate value. That changed the events of such a file.
  A rerun of an unchanged file that an earlier build had stored turned 33 rows into 336.
- **Rejected.** Splitting that value. The same bytes are an export that was cut after a record with an array such as `items`.
- **Fix.** Only the missing end shows the case. So an unclosed envelope is refused if its last value is an export, and so is an element of an array that is an export
  and has neither a comma nor `]` after it. Text that was already sent is not refused. On a pipe, only such an element waits for the next token.
- **Left.** An appended export that is truncated too is a part of the last message, with a notice.
- **Tests.** `TestExportAppendedAtAnyCutIsSplitOrRefused`, `TestArrayAppendedToATruncatedEnvelopeIsRefused`, `TestLastRecordThatResemblesAnExportHasARemedy`.
