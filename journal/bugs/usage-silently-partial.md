# Usage left out a slow gateway without saying so

- **Found by** `TestQuotaSpansGateways`, in a repetition of all unit tests with 32 threads on 8 busy cores.
- **Symptom:** `GET /v1/usage` reported 6,500 of 9,500 accepted events.
- **Cause:** a gateway missed the timeout of the collection. Only the cluster status named such gateways.
- **Fix:** the usage reply has `unreachable_gateways` too. The test compares the first complete reply.
- **Test:** `TestUsageNamesTheGatewaysThatItLacks`.
