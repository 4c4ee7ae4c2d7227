# A copy of a file without its checkpoint was stored twice

An independent model tester of earlier fixes found it. A retried job downloaded a file again, and 30,000 lines became 60,000 rows.

- **Cause.** The fix for [equal files on several hosts](same-path-on-two-hosts.md) put the host and the file's version into every run ID.
- **Fix.** The first request decides whether they are left out. The server's rule of any three times was rejected, because scheduled jobs on several hosts log the same whole seconds.
- **Cost.** Two files without timestamps or checkpoints, with one host, path and size, share their equal leading requests within the window, if those are full. The command says so. A short file with whole seconds is stored once per host.
- **Test.** `TestCopyWithoutCheckpoint`, and `checkIngestAfterKill` in `test/operations`.

**Superseded** by [the contract for sources](../resumable-upload.md), which has no run IDs.
