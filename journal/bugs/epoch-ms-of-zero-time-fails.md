# One stored zero time failed `epoch_ms`

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `max(epoch_ms(ended_at))` failed if one event had `0001-01-01T00:00:00Z`.
- **Cause:** The string was read as nanoseconds, which saturate, and a saturated time has no exact value.
- **Fix:** `epoch_ms` and `epoch_us` compute from the string. `epoch_ns` still fails.
- **Left:** `epoch` of a far literal fails, since the literal is saturated when it is bound. Using the end of the range was the earlier wrong answer; an exact value needs a wider time type.
- **Test:** `TestEpochOfStoredTimeOutsideTheRangeIsExact`.
