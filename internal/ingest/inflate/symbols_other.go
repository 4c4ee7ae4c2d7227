//go:build !amd64

package inflate

// usesAssembly has no effect on this architecture.
var usesAssembly = false

func (c *codes) decodeInnerSymbols(_ *bitReader, _ []byte, size int) int { return size }
