# A one-character admin token was accepted on any address

- **Found by** a review of the gateway's flags.
- **Symptom and cause:** validation refused only an empty `--admin-token`.
- **Fix:** a gateway whose `--api-listen` is not a loopback address needs 16 characters.
- **Cost:** such a gateway with a shorter token does not start until the token is replaced.
- **Test:** `TestShortAdminTokenNeedsALoopbackAddress`.
