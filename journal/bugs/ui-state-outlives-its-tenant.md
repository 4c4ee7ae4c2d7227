# The UI showed one tenant's queries to the next

- **Cause:** a sign-out removed only the key. The address, the drafts and last views in memory, and the history entries kept the queries, and the admin
  token of another tab stayed in its session storage.
- **Fix:** each history entry is marked with the tenant that it was shown to, and loses its ID and parameters when another tenant, or nobody, is signed in.
  A link that was never shown has no mark, so it survives its sign-in. The admin token is stored under the ID of the last sign-out, which also reaches a suspended tab.
- **Rejected:** a reload at sign-out clears the memory, but not the history. Our first version cleared the drafts before the page ended, and the page saves its draft as it ends.
- **Not covered:** the browser's own list of visited addresses has the queries, as it has for any link.
- **Test:** `TestBrowser/healthy/sign-out`.
