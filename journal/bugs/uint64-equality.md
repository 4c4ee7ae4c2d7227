# An integer past 64 bits did not equal its literal

- **Found by:** An independent model tester of inputs.
- **Symptom:** `id = 18446744073709551615` missed the event that was sent with that number.
- **Cause:** Ingest stores its digits as a string, and the literal was a float.
- **Fix:** In tests for equality, such a literal is both.
- **Cost:** This comparison skips no row groups. The quoted digits do.
- **Test:** `TestIntegerLiteralPast64BitsEqualsItsDigits`.
