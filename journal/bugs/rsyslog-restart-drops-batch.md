# rsyslog dropped a batch when it was stopped during an outage

It was a documented limit of the rsyslog settings. rsyslog 8.2302 got 1,000 lines while the gateway was down, then SIGTERM, and SIGKILL 15 s later. One run each:

| settings | rows after the restart |
|---|---|
| The documented memory queue with `saveOnShutdown` | 872 |
| With `timeoutActionCompletion="1"` | 872 |
| With `dequeueBatchSize="1"` | 999 |
| With `bulkmode="off"`, or the queue on the ruleset | 0 |
| A disk queue with `checkpointInterval="1"` | 996 |
| **That, with `timeoutShutdown` of a day** | 1,000 |

- **Cause.** Every orderly stop discarded the batch that was being retried. A kill leaves it in a disk queue.
- **Fix.** The documented settings are the last row, with the ID set before the queue, so that a repeated batch keeps it. Seven stops in a row, three in an outage and one a kill, gave 14,000 rows for 14,000 lines.
- **Cost.** Each message goes through the disk: 2,000 lines were visible after 3.2-4.0 s on two busy cores. A stop during an outage waits for the service manager's kill; otherwise it took 0.1-0.2 s.
- **Test.** `TestElasticsearchShippers/rsyslog-restarted`.
