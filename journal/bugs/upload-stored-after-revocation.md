# An upload was stored after its key's revocation

- **Found by** the [promise audit](../promise-audit.md).
- **Symptom:** a request whose headers arrived before a confirmed revocation got 200 after it.
- **Cause:** the gateway checked the key only before it read the body, which can take 2 minutes.
- **Fix:** it checks again before the append. An append that has begun still finishes.
- **Cost:** one more hash and key lookup per ingest request.
- **Test:** `TestUploadIsRefusedAfterItsKeyIsRevoked`.
