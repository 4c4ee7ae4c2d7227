# The isolation scenarios no longer judged freshness against 5 s

- **Found by:** A model's comparison of the docs with the promises of `cda77a7`.
- **Symptom and cause:** When the checks were split into gates and targets, freshness kept only its gate of 30 s. A p99 between the two was no miss.
- **Fix:** 5 s is a target again. The measurements in the docs were taken without that check.
- **Test:** `TestFreshnessAboveFiveSecondsMissesOnlyATarget`.
