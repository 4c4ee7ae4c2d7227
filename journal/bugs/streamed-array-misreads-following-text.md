# Objects after a truncated array are read as its elements

It is a known issue of `zorvane ingest`. An export that is appended to a truncated array is stored as one event. After a truncated envelope above 8 MiB with a record per line, all later events get its members.

- **Cause.** Only a `]` ends the array.
- **Tried, and undone.** In an array that had had commas, an object that filled a line without a comma before it counted as a separate value. That changed the events, and so the digests, of such a file.
  An independent model tester reran an unchanged file that an earlier build had stored: 33 rows became 336 with status 0, or every run refused it as edited.
  Another attempt needs a field in the checkpoint that selects the earlier splitting, for files and for interrupted pipes.
- **Rejected.** Ending every array at a missing comma. Lines that a user has put in brackets, so that they are stored whole, have none.
- **No fix possible.** After a cut at a comma, the next object is a valid element. Only the absence of a later `]` would show otherwise, and a pipe's events are sent within a second.
  The members after an array above 32 MiB arrive after its events were sent, and a pipe cannot be read twice. They are stored as messages, with a notice.
  A second pass over a file would give the records those members, but a rerun of a file that was sent while it grew would then store them all again.
- **Test.** `TestObjectsAfterATruncatedArrayKeepTheirRecordedForm` fails with that attempt. The expected failure `streamed-array-misreads-following-text.py` shows the bug.
