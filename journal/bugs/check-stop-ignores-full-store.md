# `check-stop` permitted the stop of a store while another was full

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** no event became visible while the stopped store was down, and the status had shown nothing.
- **Cause:** nothing reported a full store, and the check counted endpoints.
- **Fix:** an `object-store` node says whether it is full in its reply to the controller's probe. The status has the warning `object_store_full`, and the check
  counts only stores with space, also for the second zone. An external store reports nothing.
- **Tests:** `TestCheckStopCountsOnlyObjectStoresWithSpace`, `TestStoreIsFullOnceAWriterPackMayNotFit`.
- **Gap,** found by an independent model tester of storage: on a disk under 3.2 GiB the margin is less than a pack, so a store refused packs and did not report full.
  It now does for a minute after a refusal, while that pack would not fit (`TestStoreIsFullWhileARefusedPackDoesNotFit`).
- **Before the first refusal:** a disk of 128 MiB or more now reports full once a pack of 64 MiB would not fit (`TestSmallStoreIsFullBeforeItRefusesTheLargestWriterPack`).
  So the warning comes earlier under 3.2 GiB: at 16% of free space on 1 GiB, and at 50% on 200 MiB. Uploads are admitted as before.
- **One rule:** smaller disks kept the old rule, since the new one makes them full when nearly empty. That left the bug in place for them. The warning is true
  of such a disk, so the exception and the memory of refusals were deleted (`TestStoreIsFullBeforeItRefusesTheLargestWriterPack`, `TestCheckStopDoesNotCountAnAlmostFullStore`).
  Those two replace the tests of the earlier rules.
