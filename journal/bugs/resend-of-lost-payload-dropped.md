# The resend of a lost payload was dropped

- **Found by:** An independent model tester of the core.
- **Symptom:** Ten requests of the bulk path were sent again after their payloads were lost. Each got 200, and only the 2 to 5 that had gone inline were visible.
- **Cause:** A writer had claimed the pointers before they became unreadable. A committed winner counted as stored, although it was committed as a quarantined pointer.
- **Fix:** Such a pointer gets a marker in the claim log. All copies of its request and events then compete under a derived ID, and so does its
  replay, so a payload that returns is still stored once. The marker follows the commit, and each replay repeats it.
- **Rejected:** A marker before the commit: a paused writer would mark a pointer that its successor has stored, and every retry would be a duplicate.
  An entry in `config/losses`: that list never shrinks, and its ranges would include stored records.
- **Cost:** One lookup for each batch of claims that has a loser, on either path.
- **Tests:** `TestResendOfAClaimedPointerWithALostPayloadIsStoredOnce`, `TestOnlyTheFirstReadableCopyWinsAfterTwoLostPayloads`.

## Not fixed

`test/knownbugs/ingest/resend-before-quarantine-dropped.py`: a copy that is claimed before the marker still loses. To close that, every copy would
have to be kept until its winner is committed, which would defer each hedged append. That was not tried.

From reading the code: the claim of that dropped copy outlives the pointer's. For that time it is the winner, so the controller can remove the pointer as a duplicate.
