# A rolling restart of two gateways left HAProxy without one

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** 12 to 25 requests got 503.
- **Cause:** A restarted gateway needed two good checks, and the next one was down after two bad ones.
- **Fix:** One good check suffices, and a gateway that is down is checked every 500 ms.
- **Cost:** A gateway whose checks alternate stays in use.
- **Test:** The finder's script, which depends on the phase of the checks. It has no Go test.
