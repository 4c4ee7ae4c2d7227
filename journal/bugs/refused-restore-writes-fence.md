# A restore that was refused for a missing payload had written its marker

- **Found by** an independent model tester of restores.
- **Symptom:** after the payload was back, the same file failed with `another restore was finished`.
- **Cause:** payloads were checked only after the marker that fences the previous store.
- **Fix:** they are also checked before it.
- **Cost:** without `--accept-data-loss`, `finish-restore` reads the queue twice.
- **Test:** `TestMissingPayloadIsAProblem`.
