# A delayed request gave a key to a recreated tenant that the change log lacked

- **Found by** an independent model tester of the [record of first keys](later-key-refused-in-bucket-outage.md).
- **Symptom:** a gateway paused between the check and the write of a key, while the tenant was deleted and created again without a change log. The successor got the key.
  After a restore during which that gateway was cut off, 7 to 79 events were acknowledged and none was stored.
- **Cause:** the [check](first-key-precedes-change-log.md) read one incarnation, and the write used whichever one it found.
- **Fix:** the write names the checked incarnation, and answers 404 for another. The tenant did not exist at some point during such a request.
- **Test:** `TestDelayedKeyCreationGivesNoKeyToARecreatedTenant`.
