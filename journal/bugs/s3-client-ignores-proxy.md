# The S3 client ignored `HTTPS_PROXY`, and signed `Accept-Encoding`

- **Found by:** A reading of the code of `cda77a7`.
- **Symptom and cause:** The transport had no proxy function. The SDK signed a header that some services and proxies rewrite, which breaks the signature.
- **Fix:** An external store is reached through the environment's proxy, and the header is not signed.
- **Tests:** `TestOnlyAnExternalStoreUsesTheProxy`, `TestAcceptEncodingIsNotSigned`.
