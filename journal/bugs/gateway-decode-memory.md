# Small bodies took a gateway past 2 GB

- **Found by** a review of the limits that the documentation admits.
- **Symptom:** four requests at once that flatten to about 250 MB each took a gateway to 2,102 MiB.
- **Cause:** each of the four slots for large decodes allowed a batch of 256 MiB, eight times the largest body.
- **Fix:** those slots allow 64 MiB. A request that passes that is decoded again in a single slot, which tenants share by weight. The same load peaks at 1,052 MiB.
- **Cost:** such a request decodes its first 64 MiB twice, and gets 429 after waiting 2 s for the slot.
- **Second fix:** decoding was still outside `--request-memory-mib`. A large decode now first reserves twice the limit of its batch, which starts at twice the
  body and is raised in up to two steps. Decodes share three quarters of what bodies leave, in FIFO order. A charge to the tenant's half was rejected, because its
  waiting bodies can fill that half. With a budget of 256 MiB, four requests of 28 million values get 413, and raise the peak RSS by 316 MiB, garbage included.
- **Its cost:** below the default budget, a batch may have only a quarter of the budget. A request that expands more than twofold is partly decoded once more.
- **Left:** the charge is an estimate, which omits the times of rows and converted character sets. Small decodes are bounded only by their slots.
- **Test:** `TestOneOversizedBatchIsDecodedAtATime`, `TestLargeDecodesAreChargedToTheRequestMemory`.
