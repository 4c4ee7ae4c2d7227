package replica

import "sort"

// The upper bits of a term are its generation: see [queue.ReadResult.LogGeneration].
const (
	logGenerationShift = 20
	// maxLogGenerationStep makes two recoveries from the same disks collide once in 2^22, and allows for 2^22 recoveries.
	maxLogGenerationStep = 1 << 22
)

func (id EntryID) getLogGeneration() uint64 { return id.Term >> logGenerationShift }

// startLogGeneration moves to the first term of a new generation. Members with the same term and incarnation list choose the same one.
func (g *group) startLogGeneration() {
	var nonceSum uint64
	for _, incarnation := range g.incarnations {
		nonceSum += incarnation.Nonce
	}
	g.term, g.vote = (g.term>>logGenerationShift+1+nonceSum%maxLogGenerationStep)<<logGenerationShift, 0
}

// findLogGeneration returns the generation of the record at offset, and the offset after its last record. REQUIRES: the record is untrimmed.
func (g *group) findLogGeneration(offset uint64) (logGeneration, endOffset uint64) {
	getLogGeneration := func(offset uint64) uint64 {
		return g.log.getID(g.records.getBoundary(offset + 1).entryIndex).getLogGeneration()
	}
	logGeneration = getLogGeneration(offset)
	count := sort.Search(int(g.records.getEndOffset()-offset), func(i int) bool { return getLogGeneration(offset+uint64(i)) != logGeneration })
	return logGeneration, offset + uint64(count)
}
