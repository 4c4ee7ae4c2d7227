# An overwritten file was skipped if it equalled any earlier version

An independent model tester of the clients found it. Six versions of a one-line status file became 2 rows. Members of archives had the same fault.

- **Cause.** Any changed last request of one event counted as a line that had grown, and replaced requests kept their acknowledgements and keys. Members were not compared at all.
- **Fix.** Some prefix of the line must have the recorded digest, which also works for checkpoints of version 1. A replaced request loses its acknowledgement and its run ID. Members are compared as files are, and members with one name have separate checkpoints.
- **Cost.** A rerun reads an archive twice.
- **Test.** `TestOverwrittenInputIsStoredAlthoughAnOlderVersionWasEqual`, `TestEditedArchiveMemberIsRefused`, `TestArchiveMemberIsNotSkippedForItsName`.
