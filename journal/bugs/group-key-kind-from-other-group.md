# A group key took its kind from another group

- **Found by:** A model review of the query operators.
- **Symptom:** With several keys, a key that was only `1.0` showed as `1`, depending on spilling. That also changed `x // 2`.
- **Cause:** All groups share one table of values for each key, in which `1` replaces `1.0`.
- **Fix:** Each group records whether its key was only ever a float.
- **Cost:** One byte for each group and one pass over the rows, for each of several keys that has whole floats or dates.
- **Test:** `TestKindOfGroupKeyDependsOnlyOnItsGroup`.
