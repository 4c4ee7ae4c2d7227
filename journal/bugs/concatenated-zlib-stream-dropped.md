# The second zlib stream of a body was dropped

- **Found by:** A test of `cda77a7` with unusual inputs.
- **Symptom:** A `deflate` body of two streams got 200, and only the first was stored.
- **Cause:** Decompression ended with the first stream, and ignored the rest of the body.
- **Fix:** Streams are read until the body ends. Trailing bytes are a 400.
- **Test:** `TestDecompress`.
