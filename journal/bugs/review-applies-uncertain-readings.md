# The review of times moved events that had been dated correctly

- **Found by:** An independent test of inputs, on the first version of [the review](../event-time-review.md). No release had the bug.
- **Symptom:** A process ID of 2019 became a line's year. A time in an exception dated its stack trace. A booking's `year`, `month`, `day` and `hour` dated the event about it.
  A delay of 30 minutes, `[+00:05]`, `"tz":-12` and `tz=` within a quoted message were taken for zones.
- **Cause:** The review applied each reading that was possible, and at best counted it as a guess.
- **Fix:** It changes a time only on strong evidence, and otherwise keeps it and counts a guess. The rules are in the entry above.
- **Cost:** A bare year beside a syslog timestamp, a zone's name after the message, and components beside a whole timestamp are only counted, also where they were right.
- **Test:** `TestWeakEvidenceOnlyMakesATimeAGuess`, `TestOtherValuesDoNotChangeATime`, `TestStrongEvidenceDatesAnEvent`.
