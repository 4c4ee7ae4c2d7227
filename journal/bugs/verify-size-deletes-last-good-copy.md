# `verify --depth size --delete-corrupt-copies` deleted the last intact copy of a file

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** one copy was short and the other had a flipped bit. The short one was deleted, and a tenant's file was lost.
- **Cause:** "intact" meant that the chosen depth had found nothing.
- **Fix:** before any deletion, the remaining copy is read and its checksums are compared.
- **Test:** `TestShortCopyIsDeletedOnlyIfTheOtherHasItsChecksums`.
