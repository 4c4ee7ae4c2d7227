package bloom

import "golang.org/x/sys/cpu"

// addHashes is addHashesPortably with one vector for each block. REQUIRES: f has 1 to 1<<32 blocks.
func (f Filter) addHashes(hashes []uint64) {
	if !cpu.X86.HasAVX2 || len(hashes) == 0 {
		f.addHashesPortably(hashes)
		return
	}
	addHashesAVX2((*[BlockSize]byte)(f), len(f)/BlockSize, hashes, &salts)
}

//go:noescape
func addHashesAVX2(firstBlock *[BlockSize]byte, blockCount int, hashes []uint64, multipliers *[8]uint32)
