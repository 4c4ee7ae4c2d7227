# Sign-in failed if the provider sent groups only in UserInfo

- **Found by:** An independent comparison of the code with outside specifications.
- **Symptom:** Every sign-in got 403 `no_role`.
- **Cause:** Only the ID token was read, although OpenID Connect Core 5.4 returns the claims of scopes at the UserInfo endpoint.
- **Fix:** If the ID token lacks the groups claim, the gateway reads UserInfo, and uses it if its `sub` is the token's. The manual names the settings for other providers, which were not tested.
- **Cost:** One more call in such a sign-in.
- **Test:** `TestSignInReadsGroupsFromUserInfo`.
