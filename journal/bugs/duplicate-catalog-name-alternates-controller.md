# Two catalogs with one name ended each other's controller terms

- **Found by** an independent tester of the gateway.
- **Symptom:** over 20 terms in 28 s, and `controller_unavailable` in half of the status calls.
- **Cause:** every campaign revoked a term under its own name, also in the process that had been replaced.
- **Fix:** a process that knows that another holds its name waits for that term to end. Now there are 4 terms in 28 s.
- **Cost:** the terms still alternate until the earlier process checks its registration, which it does every 5 s.
- **Test:** `TestReplacedProcessDoesNotEndATermOfItsName`.
