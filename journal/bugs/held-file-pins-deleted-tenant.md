# One tenant's lowered retention kept a deleted tenant's bytes

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** the deleted tenant's events stayed in a shared pack beyond the promised day.
- **Cause:** nothing copied a held file out of its pack before the grace period ended.
- **Fix:** the held files of a pack that has a deleted tenant's bytes are copied to a new pack, in which they stay held.
- **Also found:** a new controller's first sweep could precede its first clock reading. Nothing then counted as expired, so it restored held events to queries. It now waits for the reading.
- **Cost:** one copy of those files for each such deletion.
- **Open:** a quarantined record still keeps its writer's pack whole until it is replayed.
- **Tests:** `TestHeldFileDoesNotKeepThePackOfADeletedTenant`, `TestNoHeldFileIsRestoredBeforeTheFirstClockReading`.
