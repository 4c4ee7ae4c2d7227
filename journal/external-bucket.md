# One external bucket at full size

The maintenance loops were sized for 108 stores. With S3, one endpoint has 3 million objects and gets 200 deletions a second. Everything here was simulated or
ran against mocks and MinIO, and prices are recalled list prices.

| problem | before | after |
|---|---|---|
| Deletion, at 40 ms a request with versioning | 16 at once and then an equal pause: a calculated 158 a second, which never catches up | 64 at once without a pause: 800 a second in virtual time |
| A listing of 160 pages | 160 round trips | At most 20. For 3,000 pages of 100-300 ms that extrapolates to 20-60 s instead of 5-15 minutes |
| A page that fails for 4 s | Every object was reported as lost, for up to 30 minutes | The page is repeated for up to 30 s. After that the objects are *unchecked*, and the next probe starts another inventory |
| The listing of versions | A second walk of the bucket in every inventory, before its result was reported | After the report. Without a sign of versioning, one walk per process and then only the first page |
| A renewal of credentials that hangs or fails | It blocked or failed every request | No request waits while the old keys are valid |
| The scrub | 1.5 GB/s, about $170,000 a month through a NAT gateway, and it could repair nothing | Off by default |

With MinIO on loopback and four shared cores, a cluster under load listed and deleted 40,000 orphans within 26 s of its start (one run). The split listing gained nothing
there, 2.1 s against 1.5 s, because that server is bound by CPU and not by round trips.

## Choices

- **`DeleteObjects` was not built.** It would need a second path for services without it, and does not help with versions, where the listing of each name is the cost.
  64 single deletions are four times the need, and stay under the 3,500 writes a second that uploads share. 128 would not.
- **A listing splits only after its first 8 pages.** Always listing 16 prefixes would cost a small cluster 2 million requests a month. An `object-store` node is never split,
  because it reads its whole directory for each page.
- **A location that answers but cannot be listed proves no loss,** however long that lasts. One that does not answer counts as lost only after `--repair-delay`.
- **Sampling only the first page of versions** was the first design. It would miss a few delete markers on a bucket whose versioning is suspended, and so break erasure. An existing test caught that.
- **A service that sends version IDs but answers their listing with 501,** as R2 is reported to, is remembered, so a deletion is one request there.
- The SDK's credential cache renews in one shared call that ignores cancellation, and only once the keys count as expired. A wider expiry window would make failures start
  earlier. So a wrapper keeps the old keys, and the SDK's HTTP client has a timeout.

## What remains

With versioning, each deletion still costs a listing: about $2,600 a month at full size. Each inventory costs 3,000 listings, about $65 a month at one every 10 minutes.
