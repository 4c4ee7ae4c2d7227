//go:build !amd64

package bloom

func (f Filter) addHashes(hashes []uint64) { f.addHashesPortably(hashes) }
