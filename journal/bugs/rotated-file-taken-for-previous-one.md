# A rotated file was skipped if it started with the text of the one before it

- **Found by:** an independent test of [the fix of the rotation recipe](rotation-recipe-loses-lines.md), which had caused it.
- **Symptom:** A nightly task wrote the same two untimed lines. After four rotations, 2 of 8 rows were stored, and every command exited with 0.
- **Cause:** A checkpoint kept the replaced source for as long as the new one was empty, and the next rotated file continued it.
- **Fix:** Only `--if-changed=new` keeps the replaced source. `--new`, which the recipe runs once the old file is complete, forgets it.
- **Cost:** If `--new` runs although the first command has failed, that command is refused afterwards.
- **Test:** `TestRotatedFilesWithEqualLinesAreEachStored`.
