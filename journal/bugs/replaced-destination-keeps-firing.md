# A replaced destination got no resolutions

- **Found by:** A review of the known limits. An independent model tester of tenants' features reproduced it.
- **Symptom:** 200 alerts stayed firing at the first webhook.
- **Cause:** The state had one destination.
- **Fix:** It keeps up to four former ones, each with its own goroutine, until they have the resolutions of the firings that they accepted.
- **Cost:** A replaced URL stays in the state, and is called for up to 24 hours after a resolution.
- **Test:** `TestReplacedDestinationGetsItsResolutionsAndDelaysNoOther`, `TestSimulatedRule`.
