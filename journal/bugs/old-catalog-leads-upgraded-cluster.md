# A `cda77a7` catalog became the controller of an upgraded cluster

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A catalog that was down during the upgrade returned with the old binary. It counted as ready, so `check-stop` permitted a restart of the upgraded catalog. It won that election and kept it. A retention that was then lowered destroyed 10 of 10 events, because that release has no grace period.
- **Cause:** `cda77a7` ignores `config/version`, and nothing in the upgraded nodes treated its record as outdated.
- **Fix:** A live node whose `max_cluster_version` is below every version of this release is unready, so `zorvane status` fails and names it, and `check-stop` does not count it. A candidate revokes the lease of such a controller.
- **Cost:** One read for each lost campaign. At the upgrade, a catalog that is elected before it has replaced its old record can lose that term.
- **Tests:** `TestStatusNamesALiveNodeOfTheFirstRelease`, `TestCandidateDeposesOnlyAControllerOfTheFirstRelease`.
- **Second fix:** Another independent model tester found that the old catalog can win before it replaces an upgraded record of its name (3 of 24 cold starts). The candidate read that record once, and never deposed it. It now watches the configuration, and reads the record again whenever a node record changes (`TestCandidateDeposesAControllerThatRegistersAsOutdatedDuringItsTerm`).
- **Left by both:** the old catalog led while no upgraded one ran, and after an upgraded machine had registered under its name. A key that `cda77a7` cannot decode would not help: its campaign reads no configuration.
- **Third fix:** the raise to cluster version 3 stores `config/controller` without a lease, and the election moves to `config/election`. Both earlier releases wait for the old key to be deleted.
  - Overwriting the key would keep its create revision, which is the old controller's fence, and one transaction cannot delete and put a key. So the raise revokes the term, requires that the key is absent, and repeats if a candidate was faster.
  - A campaign compares the version in its transaction, so later raises need no further key.
  - A restore deleted every key under `config/controller`. It now deletes only the election key of the stored version.
  - Until that raise, `cda77a7` is still deposed only by the first two fixes.
- **Tests:** `TestReleasedCatalogCannotLeadAfterTheRaise`, `TestReleasedCatalogCannotLeadANewCluster`, `TestRestoreEndsTheTermAndKeepsReleasedCatalogsOut`.
