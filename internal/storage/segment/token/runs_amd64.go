package token

import "golang.org/x/sys/cpu"

// findRunBytes returns a bit for each byte of text that belongs to a run.
func findRunBytes(text *[blockBytes]byte) uint64 {
	if cpu.X86.HasAVX2 {
		return findRunBytesAVX2(text)
	}
	return findRunBytesPortably(text)
}

//go:noescape
func findRunBytesAVX2(text *[blockBytes]byte) uint64
