# A file needed its checkpoint if its path had had an empty or another file

An independent model tester of earlier fixes found it. 100 lines with timestamps gave 200 rows.

- **Cause.** The run ID covered the empty version, or was random, so a run without the checkpoint used other keys.
- **Fix.** The first chunk selects the run ID after an empty file.
- **What failed.** Doing so after another file too, if the new one has three times. The next tester sent the files A, B, A, and an untimed event of the third was lost. That part was undone.
  A run ID from its version failed `TestOverwrittenInputIsStoredAlthoughAnOlderVersionWasEqual`: it lost a status that returned to earlier contents.
- **Second fix.** The checkpoint keeps the first digest of each earlier file. Digests are chained, so a replacement with another one can repeat no key, and selects its run ID as a first file does.
- **Cost.** Up to 50 KB per checkpoint. The ID stays random for contents that return, after 1,000 files in 30 days, and on a checkpoint without that list, as after `--again`.
- **Test.** `TestRotatedFileNeedsNoCheckpoint`, `TestFileThatWasEmptyNeedsNoCheckpoint`, `TestFileWithTimesThatReturnsToEarlierContentsIsStored`.
- **Open.** That list never starts after `--again` or an upgrade. Selecting the run ID without it was tried, and failed `TestFileThatRecursAfterARunWithAgainIsStored`: the keys of earlier files are unknown. A [large untimed replacement](recurring-untimed-file-lost.md) needs its checkpoint too.
- **Expected failure.** `test/knownbugs/ingest/rotated-file-still-needs-checkpoint.py` shows the case of `--again`.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
