# A replaced queue node returned and split its partitions

**Found by** a review, and reproduced by an independent model tester of the queue.

**Symptom.** A frozen node was replaced by an empty one of the same name, and resumed. During a network split both sides acknowledged
requests, and 50 of 200 events were lost. In two of three runs Raft also panicked, after which the node hung and ignored SIGTERM.

**Cause.** Members accepted messages from both processes of one name. The panic was in a goroutine of `net/http`, which recovered it
while the engine's mutex was locked.

**Fix.** Each replica stores a roster of the members' newest incarnations, and ignores older ones. A stream handler of the queue now
runs in its own goroutine, so a panic ends the process, which then restarts from its WAL.

**Cost.** One more goroutine for each connection.

**Tests.** `TestReplacedProcessCannotFormASecondMajority`, `TestReplacedQueueProcessIsFenced`, `TestPanicInAStreamHandlerEndsTheProcess`.
