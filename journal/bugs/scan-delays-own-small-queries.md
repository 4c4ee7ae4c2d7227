# A tenant's scan delays each read of its own small queries

- **Found by** a measurement of the read window, after probes of the largest tenants had taken 50-120 s at a quarter of the size.
- **Symptom:** beside its tenant's scan, a query of two reads took 1.7 s on a link of 800 Mbit/s. The same query of another tenant took 0.13 s.
- **Cause:** the window served one tenant's reads in order of arrival, and up to 192 of the scan's were waiting. They also held all of the tenant's read slots, which its refreshes needed.
- **Fix:** reads enter the window in order of their query's rank. Short queries have their own slots and flow. See [the read window](../read-window.md#a-tenants-own-small-queries).
- **Cost:** one tenant can hold 384 of a worker's 512 read slots, in place of 192.
- **Test:** `TestReadsOfOneTenantEnterTheWindowByRank`.
