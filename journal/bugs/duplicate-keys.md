# An event with a repeated time field got the time of receipt

- **Found by:** A test of the release with unusual inputs.
- **Symptom:** An event with `time` both in milliseconds and in ISO 8601, as a logger and its caller write it, lost its time.
- **Cause:** A repeated field was never a time.
- **Fix:** It dates the event if all its values are in the same second. The values stay, as an array.
- **Test:** `TestRepeatedTimeFieldDatesItsEventIfTheValuesAgree`.
