# A dashboard showed the numbers of another value of a variable

- **Found by** an independent test of the web UI.
- **Symptom:** while slow choices loaded, the old value's numbers stood under the new value. A zoom changed an untouched variable whose choices were ordered by count.
- **Cause:** the old page stayed unmarked until the new one was built, and the first choice was taken again at each load.
- **Fix:** the old panels are marked stale at once. A first choice is written to the address under its own prefix. Writing it as a chosen value would have kept it after a change of the variable on which its choices depend.
- **Test:** `TestBrowser/healthy/variable_values`.
