package jsonscan

import "golang.org/x/sys/cpu"

// usesAVX2 is read by the assembly, which otherwise jumps to the portable function, as it does near the end of the data.
var usesAVX2 = cpu.X86.HasAVX2 //nolint:unused // The assembly reads it.

// findSpecial returns the offset of the next quote, backslash or control character, or len(data).
//
//go:noescape
func findSpecial(data []byte, offset int) int
