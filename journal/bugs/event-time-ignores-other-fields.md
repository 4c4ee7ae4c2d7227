# Event times were silently wrong

- **Found by:** An independent test with users' inputs.
- **Symptom:** With `Date` = `Dec`, the hour was read as the day. A date at midnight hid its `Time` column, `tz` was ignored, and `ERROR root 2026-12-10 08:00:00` got the time of the line before it.
  So were a year before a syslog header, and a timestamp with no-break spaces.
- **Cause:** The first usable value won, and nothing compared it with the rest of its event.
- **Fix:** [A review](../event-time-review.md) completes the time from the other fields or words, or counts it as guessed.
- **Cost:** See there.
- **Test:** `TestTimeIsRightOrMarkedAsGuessed`, `TestReviewKeepsTheIdentityOfARequest`.
