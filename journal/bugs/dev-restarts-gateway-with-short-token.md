# `zorvane dev` restarted a gateway that refused its admin token

- **Found by** an independent tester of the gateway.
- **Symptom:** with `--listen 0.0.0.0:8420` and a token of 5 characters, the gateway restarted 16 times in 20 s, and the output did not name the flag.
- **Cause:** only the child process validated the token.
- **Fix:** the supervisor applies the gateway's check to the given or saved token before it saves anything or starts a node.
- **Cost:** none.
- **Test:** `TestShortPublicAdminTokenIsRefusedBeforeAnyNodeStarts`.
