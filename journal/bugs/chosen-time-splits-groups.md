# GROUP BY and DISTINCT split one instant of a choice

- **Found by:** An independent model tester of the SQL compiler. `992c3ca` has it too.
- **Symptom:** Grouping by `coalesce(ended, started + INTERVAL 1 HOUR)` gives two groups that print alike, if one event's `ended` is another's computed time.
- **Cause, from the code:** The choice gives a string for one row and a time for the other. [Sort keys](choice-with-computed-time-sorts-by-kind.md) read its strings as times, but group keys and the arguments of `DISTINCT` do not.
- **Fix:** The choice [gets one type when it is bound](../expression-types.md), and reads its strings as times itself.
- **Test:** `TestStoredAndComputedTimeFormOneGroup`.
