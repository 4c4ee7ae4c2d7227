# Replacing stores one at a time ended a valid tail cursor

- **Found by** an independent model tester of the promises.
- **Symptom:** `tail_position_expired` for a cursor of 33 s.
- **Cause:** replaced packs that were kept for tails and running queries were not repaired.
- **Fix:** every object of a garbage record is repaired.
- **Cost:** a repair also copies packs that are about to be deleted.
- **Test:** `TestReplacedPackIsRepairedUntilItsDeletion`.
