# A deletion became `erased` after a failed listing of versions

- **Found by** a review of the design.
- **Symptom:** in a bucket with versioning, a deletion could pass its stages for orphans, payloads, checkpoints and indexes while versions of those objects remained. A pruned backup could keep its versions for good.
- **Cause:** the callers ignored every error of that listing, because a store need not implement it. But the client already turns such a refusal into an empty result, so only real failures were ignored.
- **Fix:** each caller fails, and repeats at its next sweep. A reply that S3 would not send is an error too. A refusal of the listing still counts as no versions, and the status warns `bucket_versioned`.
- **Cost:** none in a healthy bucket.
- **Tests:** `TestFailedListingOfVersionsEndsNoStage`, `TestPruningFailsIfVersionsCannotBeListed`.
