# Without `HOME`, `zorvane ingest` stored a file again

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** A job under cron and a `postrotate` under systemd stored 1,200 rows for 700 lines.
- **Cause:** Without `HOME` the checkpoints went silently to the temporary directory.
- **Fix:** The home directory comes from the user database then. The temporary directory is used only if it alone has checkpoints, or no cache directory can be created.
- **Cost:** A job without `HOME` whose user also has checkpoints in the cache directory starts its sources again once, unless it names the old directory.
- **Test:** `TestCheckpointDirectoryDoesNotDependOnHOME`.
