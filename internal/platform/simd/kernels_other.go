//go:build !amd64

package simd

// usesAVX2 has no effect on this architecture.
var usesAVX2 = false

func fillVectors([]uint32, uint32, uint32) int                               { return 0 }
func addOffsetVectors(_, _ []uint32, _ uint32) int                           { return 0 }
func widenVectors([]uint32, []byte) int                                      { return 0 }
func findMaximumVectors([]uint32) (int, uint32)                              { return 0, 0 }
func translateVectors(_, _ []uint32, _ *[8]uint32) int                       { return 0 }
func scanCodeVectors([]uint32) (int, uint32, bool)                           { return 0, 0, false }
func listSetBitVectors([]uint32, []byte, uint32, *[256][8]uint32) (int, int) { return 0, 0 }
func skipEqualVectors([]uint32, uint32) int                                  { return 0 }
func listBelowVectors(_, _ []uint32, _ uint32, _ *[256][8]uint32) (int, int) { return 0, 0 }
func encodeHexVectors(_, _ []byte) int                                       { return 0 }
func decodeHexVectors(_, _ []byte) int                                       { return 0 }
