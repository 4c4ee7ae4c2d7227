# A named pipe refused every one-line document that was shorter than the last

- **Found by:** an independent test of [the fix for failed producers](failed-producer-resets-checkpoint.md), which had caused it.
- **Symptom:** Of four JSON replies without a final newline, only one that was longer than all earlier ones was stored. The others exited with 1.
- **Cause:** A short input counted as a part of the sent text if its lines' digests were a prefix of the stored ones. An input without a line end has none.
- **Fix:** The first line also has a digest each time that it has grown by an eighth.
- **Cost:** About 600 bytes in a checkpoint's record for a first line of 1 kB. An input that differs only after its last digest is still refused, with a message that names `--new`.
- **Test:** `TestShorterDocumentOnOneLineIsANewSourceUnlessItIsAPartOfTheLast`.
