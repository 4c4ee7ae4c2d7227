# Interrupting the rerun of a pipe stored events twice

An independent model tester of earlier fixes found it. Two interruptions and a complete run stored 100,000 lines as 170,000 rows. In one of 95 randomly interrupted uploads, the rerun of a gzip pipe stored 8,740 events again.

- **Cause.** A rerun that ended inside a recorded request sent that part under a new key: after a stall and a signal, after a read error such as a cut gzip stream, or when the end of the input preceded the signal. The next run then chose the newest checkpoint with its first request, which was that short one.
- **Fix.** Such a rerun reports the waiting events, sends none, and keeps the checkpoint. A pipe is compared with every checkpoint until it differs. Each request records hashes of its first 16 events, so that new events after a repeated start do not wait.
- **Cost.** 64 bytes of checkpoint per request. Past the first 10,000 events, new events that begin after the 16th of a request are reported as unsent if the pipe stops before that request ends. A shorter rerun without timestamps that ends with no signal or error still repeats its last request, with a notice.
- **Test.** `TestRepeatedlyInterruptedPipeMatchesModel`, `TestInterruptedPipesWithOneLongStartAreEachResumed`, `TestRerunThatEndsBetweenChunksKeepsTheCheckpoint`.
