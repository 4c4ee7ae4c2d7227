# Two host names for one store put both copies on one disk

- **Found by** the [audit of promises](../promise-audit.md), finding 39.
- **Symptom:** the cluster reported two copies of each object, and had one.
- **Cause:** endpoints were compared only by their URLs.
- **Fix:** before its first upload to an endpoint, a node looks for that endpoint's probe object at the others, and refuses it if one has it.
- **Cost:** one HEAD request per pair of endpoints at start. An endpoint that stops answering for 2 s just then counts as distinct.
- **Test:** `TestTwoAddressesOfOneStoreAreRefused`.
