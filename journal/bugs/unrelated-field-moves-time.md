# An unrelated year or second time still moved an event

- **Found by:** A reading of [the previous fix](review-applies-uncertain-readings.md). No release had the bug.
- **Symptom:** `{"timestamp":"Dec 10 09:15:20","make":"Ford","year":2019}` was stored in 2019. A `request_timestamp` exactly an hour before a local `timestamp` moved the event by that hour. Neither counted as a guess.
- **Cause:** The absence of a message counted as evidence that `year` is a component. Every name that can date an event alone also counted as a second form of the same instant.
- **Fix:** A year completes only a time that is made of several fields. A second time shows the zone only if its name has no word for a step, such as `request` or `message`. Otherwise the event keeps its time, as a guess.
  Applying the year unless the timestamp is recent was rejected: the time, and so the event's key, would depend on when a retry arrives.
- **Left:** A zone's name in an event without a message is applied, and counted as a guess. Nothing in the event tells a user's zone from that of its timestamp.
- **Cost:** `{"year":2005,"time":"Nov  9 12:01:01"}` gets the latest such date, as in the previous release, and is counted as a guess.
- **Test:** `TestWeakEvidenceOnlyMakesATimeAGuess`, `TestStrongEvidenceDatesAnEvent`.
