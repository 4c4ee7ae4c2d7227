# Objects after a truncated array were read as its elements

It was a known issue of `zorvane ingest`. An export that was appended to a truncated array was stored as one event. After a truncated envelope above 8 MiB with a record per line, all later events got its members.

- **Cause.** Only a `]` ended the array.
- **Fix.** JSON allows a value only after `,`, `[` or `:`. In an array that has had commas, an object that starts a line after anything else, and ends its line, is no element.
  The array stays open, so one damaged record changes none of those that have commas. Another array at such a position ends it.
- **Cost.** The last record of a streamed envelope lacks the shared members if the line before it is damaged. A file with such a cut that an earlier build stored can be refused as edited.
- **Rejected.** Ending every array at a missing comma. Lines that a user has put in brackets, so that they are stored whole, have none.
- **No fix possible.** After a cut at a comma, the next object is a valid element. Only the absence of a later `]` would show otherwise, and a pipe's events are sent within a second.
  The members after an array above 32 MiB arrive after its events were sent, and a pipe cannot be read twice. They are stored as messages, with a notice.
  A second pass over a file would give the records those members, but a rerun of a file that was sent while it grew would then store them all again.
- **Test.** `TestObjectsAfterATruncatedArrayAreNotItsElements`, `TestEventsAfterALargeTruncatedEnvelopeLackItsMembers`. The expected failure `streamed-array-misreads-following-text.py` shows the rest.
