# Commands reported 404 for a deletion that the log lacked

- **Found by** an independent model tester of restores.
- **Symptom:** after 503 `not_backed_up`, `key revoke` and `tenant delete` without `--yes` said that the tenant does not exist. A restore brought it back.
- **Cause:** both stopped at the 404 of a `GET`, which does not wait for the log.
- **Fix:** both send the `DELETE`. That of the tenant names incarnation 0, so it deletes nothing without confirmation.
- **Test:** `TestFailedRevocationNamesTheUnconfirmedNodes`, for the key.
