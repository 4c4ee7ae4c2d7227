# Suspended versioning keeps deleted events

An independent model tester of the core found it on MinIO: packs that were written with versioning stayed after it was suspended and their tenant was deleted.

- **Cause.** Versions are erased only if the reply to a deletion names a delete marker. The result suggests that MinIO omits that header while versioning is suspended. Nothing lists the versions of earlier deletions.
- **Open.** An inventory of versions would cover both. It was not tried.
- **Test.** The expected failure `suspended-versioning-keeps-deleted-events.py`.
