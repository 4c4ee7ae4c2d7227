# A lost manifest stopped the repair of other packs

- **Found by** an independent reading of the repair of sealed packs.
- **Cause:** an inventory ended its repairs at the first batch of 512 objects whose new locations could not be recorded. A controller still knows the packs of a
  manifest that is lost during its term, and cannot rewrite that manifest. Those packs stayed in every plan and filled the first batch, so the packs
  after them kept a single copy until the term ended. The loss of two stores causes both the lost manifest and the repairs.
- **Fix:** the inventory reports the error, and continues with the next batch.
- **Test:** `TestLostManifestDoesNotStopTheRepairOfOtherPacks`.
