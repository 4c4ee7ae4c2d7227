# Raising the cluster version made a negated drop rule drop more

- **Found by** an independent test of the change to [version 2 of searches](../search-versions.md), before its release.
- **Symptom:** the saved drop rule `-host:prod` kept `web1.prod.example.com` until `raise-version 4`, and dropped it afterwards.
- **Cause:** drop rules took the cluster's version, because version 2 is narrower. Under a negation it is wider. Also, a list that exceeded the cost limit in version 2 fell back to version 1 as a whole, with its newer drop rules.
- **Fix:** every rule stores the version of its search, and keeps it while the text is unchanged. A drop rule of version 1 drops only what both versions match, so it still stops dropping longer addresses and mentions of a level. The cost limit applies only when a list is saved, so no list falls back.
- **Cost:** such a rule is compiled twice, and evaluated a second time for the events that version 1 matches. Not measured.
- **Test:** `TestRaiseNeverWidensASavedDropRule` and `TestSavedListAboveTheCostLimitKeepsEachRulesVersion`.
