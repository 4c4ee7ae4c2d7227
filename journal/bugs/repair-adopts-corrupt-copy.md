# Repair recorded a leftover copy without reading it

- **Found by** an independent model tester of storage.
- **Symptom:** an entry named two copies, of which one was corrupt, until the next scrub.
- **Cause:** any listed copy of the right size counted. Copies that no entry names are never scrubbed.
- **Fix:** an object is scrubbed before such a copy is recorded, which overwrites a corrupt one.
- **Cost:** that repair reads every copy once.
- **Test:** `TestRepairChecksALeftoverCopyBeforeRecordingIt`.
