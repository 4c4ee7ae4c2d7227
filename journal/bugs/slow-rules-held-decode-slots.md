# One tenant's redact rules delayed other tenants' large requests

- **Found by** an independent test of what tenants administer, and one under stress.
- **Symptom:** beside a tenant with ten slow patterns and four connections, other tenants' requests of over 2 MiB took up to a second.
- **Cause:** a request whose rules pass 10 ms starts again in one of a few slots for large bodies, and kept it for the whole second that rules may take.
- **Fix:** rules yield that slot about every millisecond. A small request that starts again reserves only the memory of a small one.
- **Test:** `TestSlowRulesYieldTheLargeDecodeSlot`.
