# Links in notifications had `http://` on a gateway with TLS

- **Found by:** An independent model tester who compared the code with other systems' specifications.
- **Symptom:** `generatorURL` led to a 400.
- **Cause:** The scheme came from `Request.TLS`, which the gateway's own HTTP server never sets. Nothing else reads that field.
- **Fix:** The scheme follows the gateway's configuration. Saving an unchanged rule again repairs its links.
- **Cost:** None.
- **Test:** `TestLinksInNotificationsHaveTheSchemeOfAGatewayWithTLS`.
