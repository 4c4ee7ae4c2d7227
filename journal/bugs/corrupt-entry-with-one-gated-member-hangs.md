# A corrupt entry stopped a partition that had one gated member

- **Found by:** An independent model tester of disk faults.
- **Symptom:** After one flipped bit in a running leader's unreplicated entry, 0 of 50 earlier events became visible.
- **Cause:** The gated follower waited for a copy of the entry, and the other could not win an election without it. The leader returned to the gate only if both were gated.
- **Fix:** It returns after 3 s in which both are live and either is gated. The time is counted for each partition and starts again after each return, so that a slow repair cannot keep a replica at the gate.
- **Cost:** None while no entry is corrupt.
- **Test:** `TestCorruptUnreplicatedEntryIsDroppedWithOneVoterAmongTheFollowers`.
