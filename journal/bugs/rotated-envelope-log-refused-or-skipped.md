# A rotated log of envelopes was refused or skipped

An independent model tester of inputs found it. Only `metadata` had each line's time and ID. The next file was refused as edited; with `--resume`, its 50 events were skipped.

- **Cause.** [The fix for grown exports](grown-export-with-metadata-duplicates.md) compared records without their envelopes.
- **Fix.** It was undone. The `records` lines that it wrote have no effect.
- **Cost.** That bug is open again.
- **Test.** `TestRotatedLogOfEnvelopesWithEqualRecordsIsStored`.
