// Package crc32c computes the CRC-32C that protects records, logs, entries and files.
package crc32c

import (
	"hash"
	"hash/crc32"
)

var table = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, table) }

// Update returns checksum extended by data.
func Update(checksum uint32, data []byte) uint32 { return crc32.Update(checksum, table, data) }

// New returns a hash for data that arrives as a stream.
func New() hash.Hash32 { return crc32.New(table) }
