# A dated name was read as a context line of `grep`

An independent model tester of inputs found it. `catalog-2026-03-01T02:00:00 restored` and the next line got the time in the name.

- **Cause.** A time after a hyphen was read if a level followed, or the prefix was a number or ended with `log`.
- **Fix.** That was undone. `app.log-TIME text` is both forms, with or without a level.
- **Rejected.** Requiring a match line with that prefix, which can be in another request.
- **Cost.** A context line [gets the time of the line before it](event-time-misread.md) again.
- **Test.** `TestDatedNameIsNotReadAsAContextLineOfGrep`.
