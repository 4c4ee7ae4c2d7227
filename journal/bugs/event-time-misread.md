# Zones, a duration and a key order gave wrong event times

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** `+10`, `GMT+8` and `WITA` were read as UTC. `"time":1200000000`, which was 1.2 s, dated its event 2008 and was deleted. A
  `created_at` of 2019 dated an event only if it preceded the message.
- **Cause:** The grammar lacked those zones. A possible duration was checked only against a second time. Key order was trusted, although
  serializers sort keys.
- **Fix:** The zones are read. Without `time_field`, a number of up to ten digits in `time` or `date` dates nothing if it is over 10 years
  old, nor does a creation time beside a message if it is over 5 years old. Such events count as `untimed`.
- **No fix possible:** `"time":1700000000` is both 1.7 s and a time in 2023, and a recent `created_at` before a message is both a sorted log
  line and an exported row. They are still read as times, since refusing them would undate ordinary backfills.
- **Test:** `TestZonesOfTextLines`, `TestDurationInNanosecondsStaysAField`, `TestOldCreationTimeBesideAMessageDatesNothing`.

A context line of `grep`, such as `a.log-2027-01-08 11:00:00 INFO`, got the time of the line before it, because a hyphen separates no words. Reading a time after that prefix
[misread dated names](dated-name-read-as-grep-context.md).

No rule can date all context lines. `grep -B` prints them before their match line, and on a pipe the request can end between the two. `app.log-2026-03-01T02:00:00 deleted` is then all that the gateway sees,
both of a context line, which has that time, and of a line about a rotated file, which does not.

So a line is dated if the last match line had its file name. Any other line of that form is untimed, which the reply counts, and no longer gets the time of the line before it.
`TestContextLineOfGrepNeverGetsTheTimeOfAnotherLine` shows both. The lone duration is a stated limit, in `TestNumericTimeKeepsItsPrecedence`.
