# Repeating a restore halted the cluster, or kept a revoked key

- **Found by** two independent model testers.
- **Symptom:** 503 `metastore_rolled_back` after a lossless restore. A paused gateway accepted a revoked key indefinitely.
- **Cause:** a watch resumed in the second attempt at a revision of the first.
- **Fix:** a watch that began during an unfinished restore ends with its stream, and its owner reads everything again. Peers compare such a view as the start of its generation.
- **Rejected:** reserving revisions at each download. It fails for a file that is used twice, needs write access, and lets regular downloads exhaust the partition IDs.
- **Test:** `TestWatcherDoesNotResumeInAnotherAttemptOfARestore`.
- **Rerun:** the paused gateway's script revokes the key before a catalog runs, which now gets 503 `not_backed_up`, so it repeats the request after the catalog starts. The resumed gateway answered the key with 401 at `389e358`, and with 200 in `cda77a7`.
