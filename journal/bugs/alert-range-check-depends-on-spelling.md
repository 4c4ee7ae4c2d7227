# The check of range knew only two spellings of a bound

- **Found by:** An independent test of alerts.
- **Symptom:** Nine of eleven rules that read "the last day", such as `_time >= current_date`, were saved with a range of 5 minutes, and fired falsely.
- **Cause:** The check matched patterns: a bare `_time` against a time, and `now() - _time`.
- **Fix:** Each condition that depends on `now()` and on nothing but `_time` is evaluated for times before the window, a sixteenth apart. The rule is refused if the result changes there.
- **Cost:** A save and a start of a rule compile its statement once more. An equality with a short period, such as one hour of last week, can fall between two samples. A condition that also has another field or a subquery is not evaluated.
- **Test:** `TestInvalidRulesAreRefusedWithTheirCause`.
