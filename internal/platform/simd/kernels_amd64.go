package simd

import "golang.org/x/sys/cpu"

// usesAVX2 is read by each kernel, which handles nothing without it.
var usesAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasPOPCNT

//go:noescape
func fillVectors(values []uint32, first, step uint32) (count int)

//go:noescape
func addOffsetVectors(destination, source []uint32, offset uint32) (count int)

//go:noescape
func widenVectors(destination []uint32, source []byte) (count int)

//go:noescape
func findMaximumVectors(values []uint32) (count int, maximum uint32)

//go:noescape
func translateVectors(destination, indexes []uint32, table *[8]uint32) (count int)

// scanCodeVectors returns 1 + the largest code as next. hasGap means that a code exceeds the value that next had before it.
//
//go:noescape
func scanCodeVectors(codes []uint32) (count int, next uint32, hasGap bool)

//go:noescape
func listSetBitVectors(positions []uint32, bitmap []byte, first uint32, table *[256][8]uint32) (count, positionCount int)

// skipEqualVectors stops before a vector with another element than value.
//
//go:noescape
func skipEqualVectors(values []uint32, value uint32) (count int)

//go:noescape
func listBelowVectors(indexes, values []uint32, limit uint32, table *[256][8]uint32) (count, indexCount int)

//go:noescape
func encodeHexVectors(destination, source []byte) (count int)

// decodeHexVectors stops before a vector with a character that is no lowercase digit.
//
//go:noescape
func decodeHexVectors(destination, text []byte) (count int)
