# One tenant's event IDs turn off the content keys of all tenants

- **Found by:** An independent model tester who checked a record of requests against the promises.
- **Symptom:** With a `--max-claims-bytes` of 32 MiB, another tenant's 20 OTLP records became 38 rows after regrouped retries. No reply or status said so.
- **Cause:** Gateways drop every tenant's content keys once claims use 25% of the budget, whoever holds them, but throttle event IDs only at 50%.
  By calculation, 85,000 IDs a second reach 25% of the default budget on three queue nodes, and one tenant's default quota is 100,000.
- **Fix:** Claims are [accounted by tenant and kind](../claim-shares.md).
- **Test:** `TestOnlyTenantsAboveTheirSharesLoseEventKeys`.
