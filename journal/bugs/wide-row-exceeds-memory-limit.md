# One very wide row took several times the memory limit

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** 300 columns of 4 MB took 3 to 5 GiB before `query_memory_limit`.
- **Cause:** The row's buffer grew in many steps, each charged after its allocation.
- **Fix:** Past 256 KiB, the size of the remaining values is checked against the limit first, and allocated once. JSON escapes are not in that estimate.
- **Test:** `TestWideRowIsRefusedBeforeItIsRendered`.
