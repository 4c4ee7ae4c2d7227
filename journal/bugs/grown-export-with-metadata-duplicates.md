# A grown export with a new `metadata` was stored again

It was a known issue, caused by [copying `metadata` into each event](envelope-drops-members.md). An export that grew from 100 to 120 items repeated the 100.

- **Cause.** Digests and samples covered the copied members, so the file looked new.
- **Fix.** The records alone identify an export: samples omit the members, and each chunk has a second digest without them. Equal records with other members may be a new snapshot, so the file is refused until `--resume` or `--again` decides.
- **Cost.** One more hash and checkpoint line for such a chunk. An export that keeps only some records counts as edited.
- **Test.** `TestExportWithNewMetadataRepeatsNoRecord`.
