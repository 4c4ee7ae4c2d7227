package replica

import "sort"

// The upper bits of a term are its generation: see [queue.ReadResult.Generation].
const (
	generationShift = 20
	// maxGenerationStep makes two recoveries from the same disks collide once in 2^22, and allows for 2^22 recoveries.
	maxGenerationStep = 1 << 22
)

func (id EntryID) getGeneration() uint64 { return id.Term >> generationShift }

// startGeneration moves to the first term of a new generation. Members with the same term and roster choose the same one.
func (g *group) startGeneration() {
	var nonceSum uint64
	for _, incarnation := range g.roster {
		nonceSum += incarnation.Nonce
	}
	g.term, g.vote = (g.term>>generationShift+1+nonceSum%maxGenerationStep)<<generationShift, 0
}

// findGeneration returns the generation of the record at offset, and the offset after its last record. REQUIRES: the record is untrimmed.
func (g *group) findGeneration(offset uint64) (generation, endOffset uint64) {
	getGeneration := func(offset uint64) uint64 {
		return g.log.getID(g.records.getBoundary(offset + 1).entryIndex).getGeneration()
	}
	generation = getGeneration(offset)
	count := sort.Search(int(g.records.getEndOffset()-offset), func(i int) bool { return getGeneration(offset+uint64(i)) != generation })
	return generation, offset + uint64(count)
}
