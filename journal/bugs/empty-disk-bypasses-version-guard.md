# New nodes with empty disks rewrote the files of a live `cda77a7` cluster

- **Found by:** An independent model tester of the upgrade.
- **Symptom:** A catalog and a compactor with new names and empty disks started beside old nodes, although the upgrade requires a stop of all nodes. Once the old catalog stopped, they replaced files with those of format version 2, and the old nodes answered queries with 500 `corrupt_file`.
- **Causes:** A registration took a cluster without a version and partitions for new, although old nodes had sessions. That is the state of `cda77a7` just after its first start, and both nodes registered. In a cluster with partitions the registration was refused, but the campaign did not depend on it.
- **Fix:** Only `endFirstClusterVersion` stores a missing version, and it requires that no session exists. A campaign first checks the version, so an outdated catalog is not elected either. Compactors get jobs only once they are registered.
- **Cost:** Two reads for each campaign, and a second attempt for the first registrations of a new cluster.
- **Not changed:** A new gateway with an empty disk refuses events beside old nodes, but still creates tenants and keys.
- **Tests:** `TestNodeNeitherRegistersNorLeadsBesideANodeOfTheFirstRelease`, `TestOutdatedCatalogIsNotElected`.
