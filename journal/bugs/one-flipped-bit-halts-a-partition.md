# One flipped bit halted a partition

- **Found by:** The queue's simulation, and on processes an independent model tester of the queue.
- **Symptom:** After a power loss and one flipped bit in an unreplicated entry, 0 of 50 earlier events became visible.
- **Cause:** The damaged member could not tell an unreplicated entry from a committed one whose second copy was rolled back, so it [halted](../queue-rejoin.md#the-drop-could-lose-acknowledged-records) whenever intact entries followed.
- **Fix:** Each replica records its commit index once per tick. It halts if the corrupt entry is at or below that index, now also when it is the last one, and otherwise drops it. A running member returns to the gate if the two others wait for such an entry. The simulation no longer plays an operator.
- **Cost:** Up to ten more syncs a second at low load. With two damaged disks, which is outside the guarantee, a corrupt entry that was committed in the last tick before the crash is dropped with its successors, and [reported](committed-corrupt-entry-dropped-silently.md), instead of halting.
- **Test:** `TestCorruptUnreplicatedEntryBeforeIntactOnesNeedsNoOperator`, `TestCorruptCommittedLastEntryIsNotDropped`.
