package replica

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue/wal"
	"github.com/zorvane/zorvane/internal/queue/wal/waltest"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

// The seeds are the first message of each kind in a simulated start and append.
func FuzzDecodeMessage(f *testing.F) {
	s, isSeeded := newSimulator(1, 3, 1, Config{}), map[[3]int]bool{}
	for range 60 * stepsPerTick {
		s.partitions[0].runWorkloadStep()
		s.runStep()
		for _, p := range s.packets {
			var message Message
			require.NoError(f, message.Decode(p.body))
			if kind := [3]int{int(message.Kind), int(message.RaftType), len(message.Entries)}; !isSeeded[kind] {
				isSeeded[kind] = true
				f.Add(p.body)
			}
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var expected, actual Message
		if err := expected.Decode(body); err != nil {
			require.ErrorIs(t, err, wire.ErrMalformed)
			return
		}
		for _, entry := range expected.Entries {
			require.Equal(t, wal.Extent{Size: uint32(len(entry.Payload)), Checksum: crc32c.Checksum(entry.Payload)}, entry.Extent)
			encoded := decodeCommand(entry.Command).encode()
			require.Equal(t, encoded, decodeCommand(encoded).encode())
		}
		expected.Entries = nil // Their payloads would be read from a WAL.
		frame, failure := expected.AppendFrame(nil, nil)
		require.Nil(t, failure)
		require.NoError(t, actual.Decode(frame[4:]))
		require.Equal(t, expected, actual)
	})
}

// FuzzReplayRecords replays a list of metadata, as if each had a valid checksum. The node must refuse it or start in the rejoin check.
func FuzzReplayRecords(f *testing.F) {
	const name = "0000000000000001.wal"
	content, err := os.ReadFile(filepath.Join("testdata", "v1", name))
	require.NoError(f, err)
	released := waltest.NewFileSystem()
	file, _ := released.CreateFile(name, 0)
	_, _ = file.WriteAt(content, 0)
	for _, disk := range []*waltest.FileSystem{released, generateGoldenDisk()} {
		var seed []byte
		log, err := wal.Open(disk, wal.Options{}, func(record wal.RecoveredRecord) error {
			seed = wire.AppendBytes(seed, record.Metadata)
			return nil
		})
		require.NoError(f, err)
		require.NoError(f, log.Close())
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, records []byte) {
		n := newSimulator(1, 3, 0, Config{}).nodes[0]
		defer func() {
			for _, other := range n.simulator.nodes {
				other.crash(false)
			}
		}()
		for d := wire.NewDecoder(records[:min(len(records), 4096)]); !d.IsEmpty(); {
			if metadata := d.ReadBytes(); len(metadata) > 0 {
				n.log.Append(metadata, nil, 0)
			}
		}
		config := n.node.config
		n.crash(false)
		recovered, log, err := Open(config, n.disk, n.simulator.walOptions)
		if err != nil {
			return
		}
		defer log.Close()
		entryCount := 0
		for _, g := range recovered.groupList {
			require.False(t, g.isVoter())
			require.GreaterOrEqual(t, g.term, g.log.getLastID().Term)
			entryCount += len(g.log.entries)
		}
		require.Equal(t, entryCount, recovered.entryCount)
	})
}
