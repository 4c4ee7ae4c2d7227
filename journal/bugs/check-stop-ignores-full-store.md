# `check-stop` permitted the stop of a store while another was full

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** no event became visible while the stopped store was down, and the status had shown nothing.
- **Cause:** nothing reported a full store, and the check counted endpoints.
- **Fix:** an `object-store` node says whether it is full in its reply to the controller's probe. The status has the warning `object_store_full`, and the check
  counts only stores with space, also for the second zone. An external store reports nothing.
- **Tests:** `TestCheckStopCountsOnlyObjectStoresWithSpace`, `TestStoreIsFullOnceAWriterPackMayNotFit`.
- **Gap,** found by an independent model tester of storage: on a disk under 3.2 GiB the margin is less than a pack, so a store refused packs and did not report full.
  It now does for a minute after a refusal, while that pack would not fit (`TestStoreIsFullWhileARefusedPackDoesNotFit`). Before the first refusal it cannot know.
