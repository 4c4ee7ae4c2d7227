# A truncated export, or one with a trailing comma, was one message

An independent model tester of `zorvane ingest` found it in [the fix for truncated objects](truncated-object-split-as-envelope.md). None of the records was an event.
At 29 MiB the escaped message exceeded the request limit, which stopped the file.

- **Cause.** Every envelope that did not scan to its end was an invalid line up to 32 MiB of raw text, and `,]` ended the scan.
- **Fix.** The scan accepts that comma. An incomplete envelope is streamed from 8 MiB on. A visible writer still holds it back.
- **Tried.** Splitting every truncated object that is the whole input failed `TestPrefixAndWholeFileStoreEachEventOnce`: a member after the array changes the events, so the rerun repeats them.
- **Tried and undone.** Splitting only those with `Records` or at least 1 KiB had the same duplicates, and another independent model tester found three more faults.
  A half-written first line of a log gave 21 events that were never logged. A run during a restarted download left 66 rows for 40 records. An append to a truncated, indented export was refused as an edit.
  The members that decide whether an object is an envelope, and what its events hold, can follow the cut. One message with a notice keeps the text and invents no event.
- **Cost.** An export that is cut after 8 MiB would have those duplicates, so [a file that ends there is refused](unclosed-value-stored-without-writer.md). As one message, it could exceed the request limit.
- **Open.** A smaller envelope stays a message if it is truncated, or has other invalid syntax on one line, as `damaged-envelope-is-one-message.py` shows.
  After an unescaped quote, the syntax no longer says which braces are inside strings, so the records and the members after the array could only be guessed. The message keeps all of the text.
- **Upgrade.** Omitting `totalCount` changes the events of an unchanged export, so a rerun repeats what `87bce16` split: 80 rows for 40 in `test/knownbugs/ingest/export-rerun-after-upgrade-duplicates.py`.
  No fix was tried. A rerun after `992c3ca` adds no row, nor does one after `cda77a7`, which stored the export as one event.
- **Test.** `TestEnvelopesAreUnwrapped`, `TestTruncatedExportIsCompletedAfterAnyCut`, `TestLargeTruncatedEnvelopeIsSplitAndEndsWithItsLine`.
  For the undone attempt: `TestLongTruncatedFirstLineIsNotSplit`, `TestCompletedExportWithAMemberAfterItsArrayRepeatsNothing`, `TestRunDuringARestartedDownloadRepeatsNothing`, `TestExportAppendedToATruncatedOneIsStored`.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
