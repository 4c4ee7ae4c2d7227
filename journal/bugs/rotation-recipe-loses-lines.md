# The recipe for logrotate lost the end of the old file after a short outage

- **Found by:** An independent test of the clients and connectors.
- **Symptom:** With the gateway down for 9 s, 600 of 700 lines were stored, and the first command could not be repeated.
- **Cause:** A run that had had no reply ignored `--retry-timeout`. The second command ran regardless, and a new source erased the record of the old one.
- **Fix:** Only a checkpoint directory that has never seen a cluster gives up early. The recipe has `&&`. A checkpoint keeps the previous source, which a file continues if `--source` names another absolute path.
  Letting any input continue it was rejected: a new log that starts as a short old one did would lose those lines.
- **Cost:** A wrong URL is retried for `--retry-timeout`, with notices, once any run has succeeded.
- **Test:** `TestRotatedFileIsCompletedAfterItsSuccessorHasStarted`, `TestOutageAtTheStartOfARunIsRetriedIfAnEarlierRunHasSucceeded`.
