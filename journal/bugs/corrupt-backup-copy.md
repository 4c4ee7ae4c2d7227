# One corrupt copy made a backup unusable

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** every download failed although the other copy was intact, and `verify` passed.
- **Cause:** a read always chose the same copy, and only the whole snapshot has a checksum. Nothing else read a backup.
- **Fix:** a download leaves out each location in turn until the checksum matches. That also serves existing backups, which checksums of parts would not. `verify` reads every copy.
- **Cost:** a download reads the snapshot twice. A corrupt copy stays until the next backup.
- **Tests:** `TestDownloadAvoidsALocationWithCorruptCopies`, `TestCheckCopiesFindsLostAndCorruptCopies`.
