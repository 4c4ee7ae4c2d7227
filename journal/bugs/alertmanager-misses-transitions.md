# An Alertmanager missed a late incident, and a replica a resolution

- **Found by:** An independent model tester who compared the code with other systems' specifications.
- **Symptom:** An incident within an outage reached the receiver only as `resolved`. Of two replicas behind one URL, one paged again for a resolved alert.
- **Cause:** An Alertmanager keeps only the last state of an alert, and its replicas share none. A late firing and its resolution came milliseconds apart, and the resolution only once.
- **Fix:** A late incident fires for as long as it lasted, up to 6 minutes. Transitions are repeated at doubling intervals, resolutions for 5 minutes, each on a new connection.
- **Cost:** About 22 more requests for a resolution, and a TLS handshake for each request. A late resolution is up to 6 minutes later.
- **Test:** `TestAlertmanagerKeepsALateIncidentFiringAndGetsItsResolutionForFiveMinutes`, and `TestAlerts/alertmanager-pair` with two clustered Alertmanagers.
