# A queue drain made claims last for up to twice the window

**Found by** an independent model tester of the queue.

**Symptom.** 50 requests were repeated well after their claims should have expired, with a drain in between. All got 200, and 8-16 were stored.

**Cause.** A deduplicator kept the trim position only of the partition that it was reading, so expired claims of the sealed one
counted again. The move of a shard also appended the old claims to the new partition, where expiry took them for new ones.

**Fix.** Each table of the index keeps its trim offset. The move copies the claims up to the last tick before it seals the source,
while nothing else is appended to the target. It ends a record at each tick, and stores that position of the target with the tick.

**Cost.** One append and one status request for each tick, about 60 for a move.

**Tests.** `TestMovedClaimsExpireAtTheirOriginalTick`, `TestExpiredClaimStaysExpiredInTheNextPartition`.

## An interrupted move

**Symptom.** The controller was killed during a move. 135 and 157 of 400 requests that were repeated after three windows were stored.

**Cause.** The positions were only in the mover's memory, and counted only while the target had exactly that mover's appends. A new controller
copied every claim again, to positions that no old tick covered. A repeated append, or a replaced target, had the same effect.

**Rejected.** A new controller could copy everything again, and count from the target's end. A late append of the old one could then put a loser
before its winner, and a change of controller after the seal is not covered.

**Fix.** The mover stores its progress after each tick, in a fenced write, and only then appends claims of the next tick. It seals after the
last. So the target has nothing younger than the first pending tick, and repeated appends do not matter. A successor checks both stored positions
against the queue, and continues. The part of a replaced target that only repeats the source is not copied. All 400 requests are now stored.

**Cost.** One metastore write for each tick that has claims, about 60 for a shard.

**Left.** A claim that is appended again after its tick still lasts longer. By reading, that is the batch that a paused controller had
in progress, and the unfinished tick of a replaced target. Closing the first needs a conditional append in the queue.

**Tests.** `TestClaimsOfAnInterruptedMoveExpireAtTheirOriginalTick`, `TestResumedMoveCopiesEveryClaimAfterARollbackOfTheTarget`,
`TestResumedMoveKeepsTheClaimsThatFollowAnEarlySeal`.
