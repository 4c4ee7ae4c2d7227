# An untimed file that recurred after a lost checkpoint was dropped

An independent model tester of inputs found it. File A was sent, the checkpoint was lost, and B and a new file equal to A followed. 20,100 of 30,150 rows existed, with no notice.

- **Cause.** [A replacement selected its run ID as a first file does](rotated-file-without-checkpoint-duplicates.md), here from its size. The new checkpoint did not list A.
- **Fix.** An untimed replacement gets the run ID of its file version.
- **Cost.** If its first chunk is full, a rerun without the checkpoint stores it twice.
- **No fix possible.** A run without a checkpoint cannot know that its file replaced another, so it must use the run ID of a first file. To match it, the replacement would have to use that ID too,
  which is the loss above. If first files used the ID of their version, a copy of a large untimed file would be stored twice instead (`TestCopyWithoutCheckpoint`). `untimed-rotated-file-duplicates.py` shows it.
- **Test.** `TestUntimedFileThatRecursAfterALostCheckpointIsStored`.
