# A queue drain made claims last for up to twice the window

**Found by** an independent model tester of the queue.

**Symptom.** 50 requests were repeated well after their claims should have expired, with a drain in between. All got 200, and 8-16 were stored.

**Cause.** A deduplicator kept the trim position only of the partition that it was reading, so expired claims of the sealed one
counted again. The move of a shard also appended the old claims to the new partition, where expiry took them for new ones.

**Fix.** Each table of the index keeps its trim offset. The move copies the claims up to the last tick before it seals the source,
while nothing else is appended to the target. It ends a record at each tick, and stores that position of the target with the tick.

**Limit.** A position is stored only while the target holds nothing but this copy, since a trim could otherwise remove a younger claim.
So after a change of controller or a repeated append during the copy, or for the second of two sources, claims still last for up to one more window.
Removing that needs a time in every claim.

**Cost.** One append and one status request for each tick, about 60 for a move.

**Tests.** `TestMovedClaimsExpireAtTheirOriginalTick`, `TestExpiredClaimStaysExpiredInTheNextPartition`.

**The limit, reproduced.** `test/knownbugs/queue/interrupted-move-extends-window.py` kills the controller during a move. 135 of 400 requests that were
repeated after three windows were stored, and all 400 without the kill.

A fix was designed but not built. A new controller could count its appends from the target's current end, since it copies every claim again. That
is safe only if the target has no claim of a deduplicator or of an earlier source, and if no late append of the old controller separates a loser
from its winner. Otherwise a trim removes a young claim or changes a winner, which duplicates or loses a request inside the window. It would also not
cover a change of controller after the seal.
