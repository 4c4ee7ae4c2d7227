# A repeated revocation never named the unconfirmed nodes

- **Found by** an independent model tester of restores.
- **Symptom:** the replies were 503 `not_backed_up` and then 404. Neither named the gateway that still accepted the key.
- **Cause:** only the reply 200 had the list, and [the wait for the log](restore-revives-revoked-key.md) could replace it.
- **Fix:** the message of either error names them.
- **Test:** `TestFailedRevocationNamesTheUnconfirmedNodes`.
