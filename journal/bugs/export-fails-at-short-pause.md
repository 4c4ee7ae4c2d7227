# With two URLs, a gateway's short pause failed an export

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A pause of 1.6 s ended `zorvane export` after 6,674 of 300,000 events.
- **Cause:** The client cancelled the call to move it to the other gateway, although it cannot retry once it has written output.
- **Fix:** Such a call is cancelled only after a minute without any reply of its gateway.
- **Cost:** An export from a frozen gateway fails after a minute.
- **Test:** `TestExportOutlastsAPauseOfItsGateway`.
