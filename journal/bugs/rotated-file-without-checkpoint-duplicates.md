# A file needed its checkpoint if its path had had an empty or another file

An independent model tester of earlier fixes found it. 100 lines with timestamps gave 200 rows.

- **Cause.** The run ID covered the empty version, or was random, so a run without the checkpoint used other keys.
- **Fix.** The first chunk selects the run ID after an empty file.
- **What failed.** Doing so after another file too, if the new one has three times. The next tester sent the files A, B, A, and an untimed event of the third was lost. That part was undone.
- **Cost.** A replacement still needs its checkpoint. A run ID from its version failed `TestOverwrittenInputIsStoredAlthoughAnOlderVersionWasEqual`: it lost a status that returned to earlier contents.
- **Test.** `TestFileThatWasEmptyNeedsNoCheckpoint`, `TestFileWithTimesThatReturnsToEarlierContentsIsStored`.
