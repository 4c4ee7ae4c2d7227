# Backup and restore failed in the container image

- **Found by:** An independent comparison of the code with outside specifications.
- **Symptom:** `stat /tmp: no such file or directory`.
- **Cause:** The image had no `/tmp`, and the chart's root is read-only.
- **Fix:** The image has `/tmp`, and the chart sets `TMPDIR=/data`.
- **Cost:** None.
- **Test:** `TestChartPacesUpdatesAndHasATemporaryDirectory`.
