package wal

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
)

// FuzzReplayDamagedLogFile overwrites and truncates a log file. Recovery must return a prefix of its records, with every record before the
// corruption, and no changed payload that is not marked as damaged.
func FuzzReplayDamagedLogFile(f *testing.F) {
	f.Add([]byte("first,second,,fourth"), []byte{}, uint16(0), uint16(1000))
	f.Add([]byte("first,second,third"), []byte{0xff}, uint16(42), uint16(1000))
	f.Add([]byte("first,second"), []byte{0xff, 0xff, 0xff, 0xff}, uint16(32), uint16(1000))
	f.Add([]byte("first,second"), []byte{2}, uint16(4), uint16(50))
	f.Fuzz(func(t *testing.T, contents, corruption []byte, corruptionOffset, size uint16) {
		const sequence, salt = 1, 7
		payloads := bytes.SplitN(contents, []byte(","), 16)
		intact := appendLogFileHeader(nil, sequence, salt)
		minRecordCount := 0
		for index, payload := range payloads {
			intact = appendRecord(intact, salt, uint16(index+1)%2*flagBatchStart, []byte{byte(index)}, payload, crc32c.Checksum(payload))
			if len(intact) <= int(min(corruptionOffset, size)) {
				minRecordCount++
			}
		}
		data := bytes.Clone(intact[:min(int(size), len(intact))])
		copy(data[min(int(corruptionOffset), len(data)):], corruption)

		recordCount := 0
		require.NoError(t, replayLogFile(data, sequence, func(record RecoveredRecord) error {
			require.Equal(t, []byte{byte(recordCount)}, record.Metadata)
			require.Equal(t, !bytes.Equal(payloads[recordCount], data[record.Extent.Offset:][:record.Extent.Size]), record.IsDamaged)
			recordCount++
			return nil
		}))
		require.GreaterOrEqual(t, recordCount, minRecordCount)
	})
}
