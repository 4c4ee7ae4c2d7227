# A revoked key's events were stored if a metastore member was cut off with the gateway

- **Found by:** an independent test of request histories.
- **Symptom:** A gateway, two queue nodes and one metastore member were cut off, and a key was revoked at once. The requests of the first 0.3 to 1.3 s after the revocation's reply became visible, and were not withheld.
- **Cause:** The gateway marked its records once its watch had been silent for 2.6 s. A member without a quorum answers the watch's probes until it notices that it has no leader.
- **Fix:** The gateway makes a linearizable read every second, and marks records once the last successful one started over 2.6 s ago. That holds whatever the election timeout is, which a longer wait in the revocation would not.
- **Cost:** One read of the metastore per gateway and second.
- **Test:** `TestAnsweredWatchDoesNotVerifyTheView`.
