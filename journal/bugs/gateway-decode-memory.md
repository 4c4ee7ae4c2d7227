# Small bodies took a gateway past 2 GB

- **Found by** a review of the limits that the documentation admits.
- **Symptom:** four requests at once that flatten to about 250 MB each took a gateway to 2,102 MiB.
- **Cause:** each of the four slots for large decodes allowed a batch of 256 MiB, eight times the largest body.
- **Fix:** those slots allow 64 MiB. A request that passes that is decoded again in a single slot, which tenants share by weight. The same load peaks at 1,052 MiB.
- **Cost:** such a request decodes its first 64 MiB twice, and gets 429 after waiting 2 s for the slot.
- **Not done:** decoding is still outside `--request-memory-mib`. One such batch exceeds a tenant's half of the smallest budget, so it would never be admitted.
- **Test:** `TestOneOversizedBatchIsDecodedAtATime`.
