//go:build !amd64

package token

func findRunBytes(text *[blockBytes]byte) uint64 { return findRunBytesPortably(text) }
