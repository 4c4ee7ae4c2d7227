# A silence kept an erased user's address

- **Found by:** An independent model tester of the web UI.
- **Symptom:** A silence that was made from an alert's row still listed the address after `erased`.
- **Cause:** Silences counted as the user's own text, although the web UI copies an instance's labels into them. They also had the AES key that never changes.
- **Fix:** From cluster version 4 on, the stage `alerts` also waits for silences, which have the rotated key. A value that no later instance has becomes a salted hash. Deleting the silence instead would have paged during planned work after any deletion, since the condition does not show which labels it removes.
- **Cost:** After a deletion, a value that was not deleted is also listed as `[erased]` if no instance has it. The metastore's log keeps the encrypted values of silences from before version 4.
- **Test:** `TestSilenceForgetsADeletedValueAndStillApplies`, `TestSilencesHaveTheRotatedKeyFromClusterVersion4On`, `TestErasureReplacesTheKeyOfAlertLabelsAndKeepsOtherInstances`.
