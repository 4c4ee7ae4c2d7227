# A rule's range silently overrode its SQL

- **Found by:** An independent model tester of inputs like those of public bug reports.
- **Symptom:** A rule for "no backup in 24 hours" with the default `range` fired although the last backup was 2 hours old.
- **Cause:** The window and the statement's bounds are intersected, and nothing compared them.
- **Fix:** A rule is refused if it compares `_time`, or an aggregate of it, with a time relative to `now()` before its window. A saved one gets a warning. [Other spellings](alert-range-check-depends-on-spelling.md) needed a second fix.
- **Cost:** Such a rule must get a longer `range` before it can be saved again.
- **Test:** `TestInvalidRulesAreRefusedWithTheirCause`.
