package fairqueue

import "runtime"

const maxReservedSlots = 4

// CountReservedSlots returns the slots beyond slotCount that a CPU scheduler keeps for tenants with burst credit.
func CountReservedSlots(slotCount int) int { return min((slotCount+1)/2, maxReservedSlots) }

// ReserveProcessors raises GOMAXPROCS by the reserved slots of a CPU scheduler. Call it once, at the start of the process.
func ReserveProcessors() {
	processorCount := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(processorCount + CountReservedSlots(max(processorCount-1, 1)))
}

// CountCPUSlots returns the largest slot count, at least 1, that leaves processors for the reserved slots and one for the
// network poller, which otherwise runs only every 10 ms.
func CountCPUSlots() int {
	slotCount := runtime.GOMAXPROCS(0)
	for slotCount > 1 && slotCount+CountReservedSlots(slotCount)+1 > runtime.GOMAXPROCS(0) {
		slotCount--
	}
	return slotCount
}
