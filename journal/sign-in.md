# Sign-in and roles

The problem: people shared API keys, so no change could be traced to a person, and a person who left kept access. The operator's routes were on the port that tenants use.

## Where a user's session lives

| option | outcome |
|---|---|
| Users and sessions in the metastore | Allows revoking one session. Every sign-in is a write beside the commits, every node's view grows with the users, and nobody signs in without a quorum. Rejected |
| The browser keeps the provider's ID token | No state, but such tokens often last minutes, so the UI needs refresh tokens. They grow with the groups, beyond the 1 KiB of a PostgreSQL password. Kept only for programs that already have one |
| A cookie | Needs a defense against cross-site requests on every route, and does not serve the command line. Rejected |
| A token per tenant, signed with a key from the cluster secret | Chosen. It passes wherever a key does, and needs neither the metastore nor the provider. One session cannot be revoked before it expires |

The token has the tenant's incarnation, so it does not open a later tenant with the same ID.

## Details

- The client keeps the PKCE verifier, and the nonce is its hash. So the gateways share no state between the two steps.
- A token with a wrong signature makes go-oidc fetch the provider's keys again. Those requests are paced at one a second per gateway.
- go-oidc returns a failed fetch of keys as text, like a wrong signature. The key set is wrapped to tell them apart, because a client discards its token after a 401.
- No role has the scope `ingest`. Records in the queue name their key, and an agent drops its buffer on the 401 of an expired session.
- The ingest path looks at a credential's form only after it has found no key.
- A tenant's `admin` may create any key, though a key creates none that may do more than itself. Otherwise no person could create an agent's key.
