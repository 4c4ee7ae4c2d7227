# `suspend-gc` waited 60 s for a dead controller

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** just after the last catalog was killed, `suspend-gc` failed after 60 s. Ten seconds later it only warned. `acknowledge-losses` shares that code.
- **Cause:** the wait for the change log checked for a controller once, while the dead one's lease still existed.
- **Fix:** the wait ends with the warning once there is neither a controller nor a live catalog. It still follows an election among live catalogs.
- **Cost:** none.
- **Test:** `TestWaitForChangeLogEndsOnceNoCatalogIsLive`.
