package inflate

import "golang.org/x/sys/cpu"

// usesAssembly is a variable so that tests cover both loops.
var usesAssembly = cpu.X86.HasAVX2 && cpu.X86.HasBMI2

// decodeInnerSymbols decodes literals and matches into window[size:], and returns the new size. It stops before the end of the
// block, an invalid symbol or distance, the last word of the input or the slack of window, all of which decodeSymbols handles.
func (c *codes) decodeInnerSymbols(r *bitReader, window []byte, size int) int {
	if !usesAssembly || r.position > len(r.input)-8 || size > len(window)-OutputSlack {
		return size
	}
	return decodeSymbolsAVX2(c, r, window, size)
}

//go:noescape
func decodeSymbolsAVX2(c *codes, r *bitReader, window []byte, size int) int
