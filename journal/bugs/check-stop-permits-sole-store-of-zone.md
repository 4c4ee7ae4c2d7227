# `check-stop` permitted a stop that ended all commits

An independent model tester of the core found it, with three object stores in the zones a, b and a. The store of zone b "can be stopped", although [an upload needs two zones](upload-in-one-zone.md).

- **Cause.** The check looked for stores among the registered nodes, where they never are. Its test built a status that cannot occur.
- **Fix.** The status has `object_store_zones`, from the controller.
- **Test.** `TestCheckStopRefusesTheOnlyStoreOfASecondZone`, which now gets its target as the command does.
