# A uniformly slow store made nodes give up their work

- **Found by** an independent test with a proxy that delayed every request to the only store by 2.2 s. Within a minute, a catalog, a writer and a query
  worker gave up their work, and none recovered while the delay lasted. Delays of 2.5, 2.9 and 4.2 s did not show it.
- **Cause:** a node's probe had a timeout of 2 s, but a catalog had 5 s for the two requests with which it confirms that the store answers others.
- **Fix:** the confirmation has the probe's timeout.
- **Test:** `TestUniformlySlowStoreImpairsNoNode`.
