# `check-stop` refused the remedy for a full queue

- **Found by:** An independent model tester of disk faults, from reading the code.
- **Symptom:** With two exhausted members, `check-stop` refused every queue node, although the runbook says to restart them with a higher budget.
- **Cause:** It took every unready member for one that does not vote. A full member votes.
- **Fix:** A node names a lack of space only if it has no other reason to be unready. An unready node may stop beside such members. A ready one still may not.
- **Cost:** None.
- **Test:** `TestCheckStopPermitsAFullQueueNodeBesideFullMembers`. `TestExhaustedMembersRejoinOneAtATimeWithAHigherBudget` shows that the restarts succeed.
