# A restarted pipeline held its events, and then dropped them

An independent model tester of the clients found it. After a restart with the same banner, 0 of 50 new lines were stored in 35 s, and SIGTERM discarded them.

- **Cause.** A pipe counted as a rerun because of its first event, and then waited for the earlier run's request boundary.
- **Fix.** The checkpoint has a hash of each of a pipe's first 10,000 events, so the first different event ends the wait. A pipe is a rerun only if it repeats all of the earlier one, or that many events. A signal sends what has been read. A time limit on the wait was rejected, because a slow rerun would store everything twice.
- **Cost.** Up to 40 KB per checkpoint, and up to 5 s until the exit after a signal. Events still wait, with a notice, while they repeat the earlier run.
- **Test.** `TestRestartedPipelineIsSentWhileItIsOpen`, `TestInterruptionSendsWhatWasRead`, `TestInterruptionAtAnyByteStoresNoPartOfAnEvent`.
