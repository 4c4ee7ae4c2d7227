# A restarted quota owner grants a used burst again

- **Found by** an independent model tester of the restore fixes. **Open.**
- **Symptom:** 900 events of a burst of 1,000 pass, the owner restarts, and another 900 pass.
- **Cause:** a gateway sends `UsedBurst` only to an owner with another name.
- **Not built:** an ID for each ledger, in grants and requests. Sending `UsedBurst` always would charge the refill of each round trip.
- **Script:** `test/knownbugs/isolation/restarted-owner-repeats-seen-burst.py`.
