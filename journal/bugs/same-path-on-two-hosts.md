# Equal files on several hosts were stored once

An independent model tester of the clients found it. Three hosts each printed "Stored 3 events", and the table had 3 rows.

- **Cause.** The run ID in the idempotency keys was a hash of the path alone.
- **Fix.** It also covers the host, the options, and the file's inode, times and size. A random ID was rejected, because an unchanged file must stay safe to send without its checkpoint.
- **Cost.** A file that has grown is stored again if its checkpoint is gone.
- **Test.** `TestEqualFilesOfSeveralHostsAreAllStored`, `TestOnlyTheSameFileOnTheSameHostRepeatsItsKeys`.
