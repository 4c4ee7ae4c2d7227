# A removed metastore member added itself again

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** systemd restarted the process that `remove-member` had ended, still with `--join`. `node remove` later hid the dead fourth voter, and the next restart ended the quorum.
- **Cause:** only the process remembered its removal, and `node remove` did not look at the membership.
- **Fix:** `--join` applies only to an empty data directory. The leader marks a learner before it replaces it, so an interrupted join can continue. `node remove` refuses a member with `node_is_member`.
- **Cost:** to add a removed member again, empty its data directory.
- **Test:** `TestRemovedMemberDoesNotJoinAgainWithItsDisk`.
