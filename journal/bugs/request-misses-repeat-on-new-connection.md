# An idempotent request was not repeated just after its connection had opened

- **Found by:** CI, in one run of `TestOnlyAnIdempotentRequestIsRepeated` under the race detector. With 48 copies on 32 cores it failed 377 of 7,200 times.
- **Symptom:** A call between nodes failed when its connection broke, instead of being sent once more.
- **Cause:** Only a call on an established connection is repeated. gRPC lets calls use a connection before it reports `Ready`, so the next call took a working connection for a new one.
- **Fix:** A connection that has opened a stream counts as established while it reports `Connecting`.
- **Cost:** One atomic store for each call. A call that starts while such a connection reconnects can also be repeated once.
- **Test:** `TestOnlyAnIdempotentRequestIsRepeated`, 0 of 7,200.
