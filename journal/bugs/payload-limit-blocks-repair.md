# The payload limit refused repairs

- **Found by** an independent model tester of restores.
- **Symptom:** repairs got 507 during a backlog, and the loss of a second store left 7,800 of 10,000 events.
- **Cause:** a store could not tell a repair from a new payload, and a backlog fills all stores to the limit together.
- **Fix:** a repair carries S3 user metadata that exempts it from the limit and from the larger reserve for payloads.
- **Cost:** payloads can exceed the limit by a lost store's share.
- **Test:** `TestRepairIsExemptFromThePayloadLimit`.
