# An overload delays tenants that are under their fair share

- **Found by:** The `overload-2x` scenario of `zorvane bench`.
- **Symptom:** At twice the capacity, goodput can fall below 85%, and the ingest p99 under the fair share can exceed 300 ms. Three runs of the script had 576, 1,551 and 1,130 ms.
- **Cause:** Refusals are not scheduled. A request's tenant is unknown until it is read, and a refusal costs about a fifth of a served request. In one profile a gateway refused 9,500 requests/s and served 3,000.
- **Tried:** Fair decode slots, refusal by virtual finish time and retries in HAProxy were adopted, and do not meet the gates in every run. Delayed refusals were worse. [overload.md](../overload.md#decode-slots-and-the-order-of-refusals) has the runs.
- **Open:** A goodput of 85% needs a refusal that costs under a tenth of a served request. That would take a second HTTP parser in front of net/http, which was not built.
- **Test:** `TestKnownBugIsolationAtTwiceTheCapacity`, which is expected to fail, though not in every run.
