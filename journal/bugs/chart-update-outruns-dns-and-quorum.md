# The chart's rolling update failed queries, and could end a quorum

- **Found by:** An independent comparison of the code with outside specifications.
- **Symptom:** With a DNS cache of 30 s, queries got 503 for 17 s and 24 s. By the source of Kubernetes, an update also stops a queue pod while one with a lower number is down.
- **Cause:** A pod was ready before its peers could resolve its new address. With `Parallel`, an update waits only for pods with higher numbers.
- **Fix:** `minReadySeconds` is 35. The metastore and the queue have `OnDelete`, and the manual restarts them with `check-stop`. A hook before the upgrade would miss `kubectl rollout restart` and a failure during the update.
- **Cost:** An update takes 35 s more a pod, and a manual step. Nothing ran on Kubernetes.
- **Test:** `TestChartPacesUpdatesAndHasATemporaryDirectory`.
