# A CSV ID such as 7.0 became a string at the upgrade

- **Found by:** An independent test of inputs, after the ID column had begun to keep other spellings of a number as text. No release had the bug.
- **Symptom:** An export from pandas that overlapped one sent by the previous release was stored twice.
- **Cause:** Only the shortest spelling was typed, but a data frame writes an integer column with gaps as `7.0`.
- **Fix:** An integer with `.0` stays a number if a float holds it exactly. It equals only that integer, as in JSON.
- **Cost:** IDs such as `1.10` still change from numbers to strings, so their overlap across the upgrade is stored twice. As numbers, they lost events.
- **Test:** `TestEventIDOfATableDependsOnlyOnItsCell`.
