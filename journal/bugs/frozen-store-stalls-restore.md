# A frozen object store stalled the restore commands

- **Found by** an independent model tester of restores.
- **Symptom:** with one of three stores stopped by SIGSTOP, `list-backups` took 63 s and `download-backup` 312 s, and `finish-restore` did not exit in 420 s.
- **Cause:** each listing waits for every store, and made 12 attempts on the frozen one, of a 5 s TLS handshake each. A command has five or more listings.
- **Fix:** a command's store has a circuit breaker for each endpoint. It opens after 10 s of nothing but timeouts that follow a first one, and its error counts as any other failure.
  The three commands now take 15, 15 and 16 s, and name the store. The controller's rule, to wait 300 ms beyond a quorum, was rejected: it omits a store that is only slow, which can have the last copy.
- **Same kind,** found by reading: a store that did not answer counted as one without data. `list-backups` succeeded with one store of three. A log object, payload or pack whose last copy was
  unreachable was a gap or a loss, which `--stop-at-gap` or `--accept-data-loss` then accepted. Now `list-backups` needs a quorum, and an object is lost only if every store has been listed.
- **Cost:** a store that returns during a command is not used by it. To accept a gap while a store is down, leave that store out of `--object-endpoints`. Nodes have no circuit breaker.
- **Tests:** `TestCommandWaitsForAFrozenEndpointOnce`, `TestListFailsIfUnreachableLocationsCanHaveEveryCopy`, `TestPayloadOnAnUnreachableLocationIsNoProblem`, `TestLogObjectOnAnUnreachableLocationIsNoGap`.
