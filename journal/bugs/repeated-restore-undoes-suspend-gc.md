# A repeated restore undid an acknowledged `suspend-gc`

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `suspend-gc` succeeded without output during an unfinished restore. After steps 2 and 3 were repeated, `finish-restore` resumed garbage collection.
- **Cause:** the change log takes nothing during an unfinished restore or from a halted store, and the command reported success in both states.
  The only record of the suspension was on the disks that step 3 empties.
- **Fix:** in both states the command fails, as `raise-version` and `acknowledge-losses` do, and says when to repeat it. It still stores the suspension, so a restore
  that is finished without a repetition keeps it. A marker in the bucket would survive a repetition, but the command has no credentials for an external S3
  service, and a halted store does not locate the bucket.
- **Cost:** a script that runs `suspend-gc` before `finish-restore` gets a nonzero exit status, and must run it afterwards.
- **Tests:** `TestSuspendGCFailsWhileTheChangeLogIsSuspended`, `TestRestoreWithoutTheChangeLogNeedsConsentToLoseEvents`.
