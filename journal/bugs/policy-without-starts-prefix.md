# A bucket policy without `starts/` failed the status

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a permanent, false `objects_lost`.
- **Cause:** the controller listed start markers on external services, which have none.
- **Fix:** a refusal means no markers, if the endpoint lists `probes/` and names no release.
- **Test:** `TestOnlyAnExternalServiceMayForbidStartMarkers`.
