# A new metastore deleted the old cluster's packs while two stores were down

- **Found by** an independent test of the operator's tools, and for indexes and checkpoints by a review of the design.
- **Symptom:** after a mistaken `--bootstrap` on four object stores, the two with the old marker were down for 35 s. 9 of 40 packs lost their last copy.
- **Cause:** a failed listing counted as one without a foreign marker, and the marker had only two copies. The collector of indexes judged each store alone, so it needed no fault. That of checkpoints had no check.
- **Fix:** all four collectors use `ownership.FindOwnedLocations`. The marker goes to every location, and only after all have answered without a foreign one. A location without it is not collected.
  Spreading the marker from one marked store while another is down was rejected: a store of another cluster, whose marker is on the stopped one, would be taken over.
- **Cost:** a store that is added or emptied while another is down keeps its orphans and payloads until that one returns or is removed. Each sweep of checkpoints and indexes lists `owners/` once for each store.
- **Tests:** `TestNoSubsetOfStoppedStoresLetsACollectorDeleteFromAForeignBucket`, `TestMarkedStoresAreCollectedWhileAnotherIsStopped`.
