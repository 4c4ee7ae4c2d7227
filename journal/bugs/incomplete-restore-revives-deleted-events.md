# A restore with a gap brought deleted events back without a word

- **Found by** reading the documents, and reproduced by an independent test of the operator's tools.
- **Symptom:** after `--stop-at-gap`, 10 deleted events were visible and a redact rule was gone. Neither the command nor the manual said to repeat them.
- **Cause:** the deletion's entry was in the gap, and its object named no tenant.
- **Fix:** from cluster version 4 on, that object ends with its entry, and the restore [applies it again](../salvage.md#deletions-in-a-gap). Every incomplete restore prints the time from which deletions, rules and revocations must be repeated.
- **Left:** a deletion whose object is already collected, and rules.
- **Cost:** two more reads of the metastore for each deletion.
- **Tests:** `TestRestoreWithAGapRepeatsLaterDeletionsAndNoCommit`, `TestRepeatedDeletionCoversNoEventThatWasCommittedAfterTheRestore`, `TestPredicateEndsWithItsEntryFromClusterVersion4On`.
