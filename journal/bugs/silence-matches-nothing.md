# Silences were confirmed and silenced nothing

- **Found by:** An independent model tester of inputs like those of public bug reports.
- **Symptom:** `--label` with `!=`, `=~`, a repeated name, or `http_status` for `http.status` printed "Silenced".
- **Cause:** The flag was a map that split at `=`, and the server accepted any name.
- **Fix:** The command refuses operators, quotes and conflicting values. The server refuses a name that ends with an operator, or that the named rule lacks, and accepts Alertmanager's spelling.
- **Cost:** One read of the rule for each saved silence. A value that starts with `~`, `=` or a quote needs the API or the web UI.
- **Test:** `TestSilenceAppliesOrIsRefused`, `TestMatchersThatWouldSilenceNothingAreRefused`.
