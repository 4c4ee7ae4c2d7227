package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// The layout is specified in docs/formats/wal.md.
const (
	formatVersion      = 1
	logFileMagic       = "ZWAL"
	logFileHeaderBytes = 24
	recordHeaderBytes  = 16
	// flagBatchStart marks the first record of a write. It proves that everything before it in the
	// log file was synced, which distinguishes a damaged payload from a torn one.
	flagBatchStart = 1

	logFileSuffix = ".wal"
	spareSuffix   = ".spare"
)

func formatLogFileName(sequence uint64) string {
	return fmt.Sprintf("%016x%s", sequence, logFileSuffix)
}

func appendLogFileHeader(buffer []byte, sequence uint64, salt uint32) []byte {
	start := len(buffer)
	buffer = append(buffer, logFileMagic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, formatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, sequence)
	buffer = binary.LittleEndian.AppendUint32(buffer, salt)
	return binary.LittleEndian.AppendUint32(buffer, crc32c.Checksum(buffer[start:]))
}

// parseLogFileHeader returns isValid false for a header that is torn, damaged, or left over from
// the file's previous use.
func parseLogFileHeader(data []byte, sequence uint64) (salt uint32, isValid bool, err error) {
	if len(data) < logFileHeaderBytes || string(data[:4]) != logFileMagic ||
		binary.LittleEndian.Uint32(data[20:]) != crc32c.Checksum(data[:20]) {
		return 0, false, nil
	}
	if version := binary.LittleEndian.Uint32(data[4:]); version != formatVersion {
		return 0, false, fmt.Errorf("log file %s has format version %d, expected %d", formatLogFileName(sequence), version, formatVersion)
	}
	return binary.LittleEndian.Uint32(data[16:]), binary.LittleEndian.Uint64(data[8:]) == sequence, nil
}

func appendRecord(buffer []byte, salt uint32, flags uint16, metadata, payload []byte, payloadChecksum uint32) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	buffer = binary.LittleEndian.AppendUint16(buffer, flags)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(metadata)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, payloadChecksum)
	buffer = append(buffer, metadata...)
	binary.LittleEndian.PutUint32(buffer[start:], crc32c.Update(salt, buffer[start+4:]))
	return append(buffer, payload...)
}

// parseRecord decodes the record at offset in a log file. isValid is false at the end of the records.
func parseRecord(data []byte, offset int, sequence uint64, salt uint32) (record RecoveredRecord, flags uint16, isValid bool) {
	header := data[offset:]
	if len(header) < recordHeaderBytes {
		return RecoveredRecord{}, 0, false
	}
	payloadStart := recordHeaderBytes + int(binary.LittleEndian.Uint16(header[6:]))
	payloadSize := binary.LittleEndian.Uint32(header[8:])
	if payloadStart == recordHeaderBytes || payloadStart+int(payloadSize) > len(header) ||
		binary.LittleEndian.Uint32(header) != crc32c.Update(salt, header[4:payloadStart]) {
		return RecoveredRecord{}, 0, false
	}
	extent := Extent{
		LogFile:  sequence,
		Offset:   uint32(offset + payloadStart),
		Size:     payloadSize,
		Checksum: binary.LittleEndian.Uint32(header[12:]),
	}
	return RecoveredRecord{
		Metadata:  header[recordHeaderBytes:payloadStart],
		Extent:    extent,
		IsDamaged: crc32c.Checksum(header[payloadStart:][:payloadSize]) != extent.Checksum,
	}, binary.LittleEndian.Uint16(header[4:]), true
}
