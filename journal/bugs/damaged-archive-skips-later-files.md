# A damaged archive made `zorvane ingest` skip all later files

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** After a truncated tar file, a ZIP member with an unknown method or a file without read permission, the remaining arguments were not sent.
- **Cause:** Those errors were taken for failures to send.
- **Fix:** Only a failure to send ends the command.
- **Cost:** None.
- **Test:** `TestDamagedArchiveConcernsOnlyItself`.
