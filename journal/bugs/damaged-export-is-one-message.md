# A truncated export, or one with a trailing comma, was one message

An independent model tester of `zorvane ingest` found it in [the fix for truncated objects](truncated-object-split-as-envelope.md). None of the records was an event.
At 29 MiB the escaped message exceeded the request limit, which stopped the file.

- **Cause.** Every envelope that did not scan to its end was an invalid line up to 32 MiB of raw text, and `,]` ended the scan.
- **Fix.** The scan accepts that comma. An incomplete envelope is streamed from 8 MiB on, and also if it is the whole input and has `Records` or 1 KiB. A visible writer still holds it back.
- **Tried.** Splitting every truncated object that is the whole input failed `TestPrefixAndWholeFileStoreEachEventOnce`: a member after the array changes the events, so the rerun repeats them. The size and name keep a short first line of a log out of that.
- **Cost.** A larger export has those duplicates if it is completed later and no writer was visible. The member is unknown at the cut, so the choice is between them and no events.
- **Open.** A smaller envelope with other invalid syntax on one line stays a message.
- **Upgrade.** Omitting `totalCount` changes the events of an unchanged export, so a rerun repeats what an unreleased build split; `cda77a7` stored the export as one event, and a rerun after it adds no row.
- **Test.** `TestEnvelopesAreUnwrapped`, `TestTruncatedExportIsCompletedAfterAnyCut`, `TestLargeTruncatedEnvelopeIsSplitAndEndsWithItsLine`.
