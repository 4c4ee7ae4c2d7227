# Lowering every and range left events unevaluated

- **Found by:** An independent test of alerts.
- **Symptom:** After an edit from 1m to 10s, no window contained an event of the current minute, and nothing reported it.
- **Cause:** The new version began with its last due window, which started after the end of the old version's last one.
- **Fix:** A rule stores the `every` that it has replaced, and starts with a window that begins by the last end of that schedule.
- **Cost:** Such an edit runs the windows in between. Beyond the limit of a catch-up, it fires the health alert.
- **Test:** `TestShortenedRangeLeavesNoGap`.
