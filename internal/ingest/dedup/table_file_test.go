package dedup

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/queue"
)

const savedClaimCount = 400_000

// countingLog counts the claims that are read from the log.
type countingLog struct {
	*shardLog
	readClaimCount atomic.Int64
}

func (l *countingLog) Read(ctx context.Context, request queue.ReadRequest) (queue.ReadResult, error) {
	request.MaxBytes = 1 // One record at a time, so that the count has no read-ahead.
	result, err := l.shardLog.Read(ctx, request)
	for _, record := range result.Records {
		l.readClaimCount.Add(int64(len(record.Payload) / dedupclient.ClaimSize))
	}
	return result, err
}

func listClaims(partition uint32) []dedupclient.Claim {
	claims := make([]dedupclient.Claim, savedClaimCount)
	for number := range claims {
		claims[number] = dedupclient.Claim{RequestID: newRequestID(uint64(number)), Location: dedupclient.Location{Partition: partition, Offset: uint64(number)}}
	}
	return claims
}

// newFilledLog returns a log in which every request has a claim from partition.
func newFilledLog(t *testing.T, partition uint32) *countingLog {
	log := &countingLog{shardLog: newShardLog(0)}
	for claims := range slices.Chunk(listClaims(partition), 1000) {
		_, err := log.Append(t.Context(), 1, "", dedupclient.EncodeClaims(claims))
		require.NoError(t, err)
	}
	return log
}

// checkRestart runs a replica on directory, requires that each winner is in partition, and returns the number of claims that it read.
func (l *countingLog) checkRestart(t *testing.T, directory string, partition uint32) int64 {
	ctx, cancel := context.WithCancel(t.Context())
	defer synctest.Wait()
	defer cancel()
	l.readClaimCount.Store(0)
	replica := newShard(0, l, l, directory, slog.New(slog.DiscardHandler))
	go replica.run(ctx)
	copies := listClaims(99)
	for number := 0; number < len(copies); number += 97 {
		winner := l.claimUntilConfirmed(ctx, func() *shard { return replica }, copies[number])
		require.Equal(t, dedupclient.Location{Partition: partition, Offset: uint64(number)}, winner)
	}
	return l.readClaimCount.Load()
}

func TestRestartReadsOnlyWhatItsTableFilesLack(t *testing.T) {
	for name, corrupt := range map[string]func(contents []byte) []byte{
		"intact":       nil,
		"truncated":    func(contents []byte) []byte { return contents[:len(contents)/2] },
		"flipped tag":  func(contents []byte) []byte { contents[len(contents)*97/100] ^= 1; return contents },
		"zeroed slots": func(contents []byte) []byte { clear(contents[:len(contents)/2]); return contents },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log, directory := newFilledLog(t, 7), t.TempDir()
				require.EqualValues(t, savedClaimCount, log.checkRestart(t, directory, 7))
				paths, _ := filepath.Glob(filepath.Join(directory, "*"))
				require.Greater(t, len(paths), 1)
				if corrupt != nil {
					contents, err := os.ReadFile(paths[0])
					require.NoError(t, err)
					require.NoError(t, os.WriteFile(paths[0], corrupt(contents), 0o600))
					log.checkRestart(t, directory, 7)
				}
				require.Less(t, log.checkRestart(t, directory, 7), int64(savedClaimCount*2/3))
			})
		})
	}
}

func TestTableFilesOfAnotherLogAreNotUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		newFilledLog(t, 7).checkRestart(t, directory, 7)
		require.EqualValues(t, savedClaimCount, newFilledLog(t, 8).checkRestart(t, directory, 8))
	})
}
