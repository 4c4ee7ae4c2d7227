# The webhook guard took GKE's Services as public

- **Found by:** An independent model tester who compared the code with other systems' specifications. It was read, not run.
- **Symptom:** Any tenant could have posted to a Service of the operator's cluster.
- **Cause:** GKE assigns Services from `34.118.224.0/20` by default, which is not a private range.
- **Fix:** The guard reserves that range. Other public ranges that an operator uses privately still need a firewall.
- **Cost:** An Alertmanager in that range must be listed in `--alert-allowed-networks`.
- **Test:** `TestGuardRefusesLiteralsAndDNSAnswersThatAreNotPublic`.
