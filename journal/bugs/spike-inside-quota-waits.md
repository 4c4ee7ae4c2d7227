# A spike inside its quota waits when the load reaches 90% of the capacity

- **Found by:** The `in-quota` scenario of `zorvane bench`.
- **Symptom:** The spike's ingest p99 can exceed 300 ms. Three runs of the script had 554, 5,191 and 194 ms.
- **Cause:** The load leaves 10% of the capacity free, and the measured capacity varies by more. The fair queue then gives all of the queueing to the spike.
- **Tried:** A second decode slot shortened the spike's wait and lengthened that of quiet tenants. A higher minimum limit showed no gain. Neither was adopted; [overload.md](../overload.md#open-loop) has the runs.
- **Open:** No measurement separates the design from the variation of the machine's capacity.
- **Test:** `TestKnownBugIsolationBesideSpikeInsideQuota`, which is expected to fail, though not in every run.
