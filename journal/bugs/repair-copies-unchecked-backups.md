# Repair copied backups without a checksum, and counted truncated copies

- **Found by** a review of the design, after a lead of an independent test of the operator's tools.
- **Symptom:** with a store that corrupted each new object, one restore found no intact copy of the newest backup. A restarted store also became ready while a backup, payload or uncommitted pack had one whole copy.
- **Cause:** `repairUnrecorded` counted the names in the listings. It had no checksum for `backups/`, so a corrupt first copy could replace the second, whose upload ended after the listing.
- **Fix:** a copy of another size counts as lost. An object of the change log ends with its own CRC32C, so all have one checksum, which the existing copy jobs can check. A snapshot is verified against its
  SHA-256, which gives the checksum of each part. Without an intact source nothing is copied, and the next backup is the repair. A part cannot be verified before its manifest exists, so a backup checks its copies after writing that.
  A source that fails its checksum has all of `backups/` scrubbed, once every store answers.
- **Cost:** the controller reads a snapshot once more when one of its objects needs a copy.
- **Tests:** `TestTruncatedCopyOfAnObjectWithoutAnEntryIsRepaired`, `TestCorruptCopyOfABackupOrTheChangeLogIsNoRepairSource`, `TestBackupFailsIfAPartLosesACopyBeforeItsManifestExists`,
  `TestCorruptCopiesOfABackupAreReplacedOnceTheirStoppedPeersReturn`.
