package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// hookContext calls hook whenever its error is read.
type hookContext struct {
	context.Context
	hook func()
}

func (c hookContext) Err() error {
	c.hook()
	return nil
}

func TestHashIgnoresConcurrentWritesAndTheProgressOfCompaction(t *testing.T) {
	const writeCount = 3 * hashChunkSize
	hashes := map[uint32]bool{}
	for _, changedIndex := range []int{-1, 0, writeCount - 1} { // None, a compacted key, and one in the history.
		database := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
		store := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
		random := rand.New(rand.NewPCG(1, 2))
		for index := range writeCount {
			store.Put(fmt.Append(nil, min(index, 1+random.IntN(5000))), fmt.Append(nil, index == changedIndex), lease.NoLease)
			store.DeleteRange(fmt.Append(nil, 1+random.IntN(20_000)), nil)
		}
		compacted, err := store.Compact(traceutil.TODO(), store.Rev()-1000)
		require.NoError(t, err)
		revision, getDatabase := store.Put([]byte("buffered"), nil, lease.NoLease), func() backend.Backend { return database }
		during, err := hashKeys(t.Context(), store, getDatabase, revision)
		require.NoError(t, err)
		<-compacted
		after, err := hashKeys(hookContext{t.Context(), sync.OnceFunc(func() {
			store.DeleteRange([]byte("0"), nil) // It deadlocks if the hash blocks writes.
			store.Commit()
		})}, store, getDatabase, revision)
		require.NoError(t, err)
		require.Equal(t, during, after)
		hashes[after.Hash] = true
		require.NoError(t, store.Close())
		require.NoError(t, database.Close())
	}
	require.Len(t, hashes, 3)
}

func TestHashIgnoresReadsBeforeTheCommit(t *testing.T) {
	hashes := map[uint32]bool{}
	for _, isRead := range []bool{false, true} {
		config := backend.DefaultBackendConfig(zap.NewNop())
		config.Path, config.BatchInterval = filepath.Join(t.TempDir(), "db"), time.Hour
		database := backend.New(config)
		store := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
		revision := store.Put([]byte("buffered"), nil, lease.NoLease)
		if isRead {
			_, err := store.Range(t.Context(), []byte("buffered"), nil, mvcc.RangeOptions{})
			require.NoError(t, err)
		}
		response, err := hashKeys(t.Context(), store, func() backend.Backend { return database }, revision)
		require.NoError(t, err)
		hashes[response.Hash] = true
		require.NoError(t, store.Close())
		require.NoError(t, database.Close())
	}
	require.Len(t, hashes, 1)
}
