# GROUP BY and DISTINCT split one instant of a choice

**Open.** `test/knownbugs/query/chosen-time-splits-groups.py` shows it.

- **Found by:** An independent model tester of the SQL compiler. `992c3ca` has it too.
- **Symptom:** Grouping by `coalesce(ended, started + INTERVAL 1 HOUR)` gives two groups that print alike, if one event's `ended` is another's computed time.
- **Cause, from the code:** The choice gives a string for one row and a time for the other. [Sort keys](choice-with-computed-time-sorts-by-kind.md) read its strings as times, but group keys and the arguments of `DISTINCT` do not.
- **Not tried:** Applying `readChosenTimes` to them. Outputs are matched with group keys by their digests, and a string that holds no time must keep its own group, so this needs differential testing.
