# A `cda77a7` catalog became the controller of an upgraded cluster

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** A catalog that was down during the upgrade returned with the old binary. It counted as ready, so `check-stop` permitted a restart of the upgraded catalog. It won that election and kept it. A retention that was then lowered destroyed 10 of 10 events, because that release has no grace period.
- **Cause:** `cda77a7` ignores `config/version`, and nothing in the upgraded nodes treated its record as outdated.
- **Fix:** A live node whose `max_cluster_version` is below every version of this release is unready, so `zorvane status` fails and names it, and `check-stop` does not count it. A candidate revokes the lease of such a controller.
- **Cost:** One read for each lost campaign. At the upgrade, a catalog that is elected before it has replaced its old record can lose that term.
- **Tests:** `TestStatusNamesALiveNodeOfTheFirstRelease`, `TestCandidateDeposesOnlyAControllerOfTheFirstRelease`.
- **Second fix:** Another independent model tester found that the old catalog can win before it replaces an upgraded record of its name (3 of 24 cold starts). The candidate read that record once, and never deposed it. It now watches the configuration, and reads the record again whenever a node record changes (`TestCandidateDeposesAControllerThatRegistersAsOutdatedDuringItsTerm`).
- **Open, with a replaced machine:** An old catalog is paused, an upgraded machine registers under its name, and the old one resumes. Once the replacement restarts, the record is of the new release, so `zorvane status` does not name the old process, and no candidate deposes it. With the replacement down, it won the next election beside a live upgraded catalog (2 of 2 runs). The election key would have to state its holder's release; that was not tried.
- **Open:** The old catalog leads while no upgraded one runs (`test/knownbugs/metastore/old-catalog-leads-upgraded-cluster.py`). A key that `cda77a7` cannot decode was not tried: its campaign reads no configuration, so it would lead with the frozen view from its disk, and an old gateway would miss revocations.
