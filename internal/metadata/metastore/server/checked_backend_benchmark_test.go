package server

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// BenchmarkStore uses etcd's store without Raft or gRPC, with 100,000 values of 1 KiB.
func BenchmarkStore(b *testing.B) {
	const keyCount = 100_000
	value := make([]byte, 1024)
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "key-%06d", index%keyCount) }
	for _, isChecked := range []bool{false, true} {
		database := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(b.TempDir(), "db"))
		store := mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
		for index := range keyCount {
			store.Put(formatKey(index), value, lease.NoLease)
		}
		store.Commit()
		if isChecked {
			b.Run("start", func(b *testing.B) {
				for b.Loop() {
					newCheckedBackend(database, nil)
				}
			})
			require.True(b, findStoreBackend(store).tryWrap(func(database backend.Backend) backend.Backend { return newCheckedBackend(database, nil) }))
		}
		b.Run(fmt.Sprint("get/checked=", isChecked), func(b *testing.B) {
			for index := 0; b.Loop(); index += 7919 {
				_, _ = store.Range(b.Context(), formatKey(index), nil, mvcc.RangeOptions{})
			}
		})
		b.Run(fmt.Sprint("scan/checked=", isChecked), func(b *testing.B) {
			for b.Loop() {
				_, _ = store.Range(b.Context(), []byte("a"), []byte("z"), mvcc.RangeOptions{})
			}
		})
		b.Run(fmt.Sprint("put/checked=", isChecked), func(b *testing.B) {
			for index := 0; b.Loop(); index += 7919 {
				store.Put(formatKey(index), value, lease.NoLease)
			}
		})
		require.NoError(b, store.Close())
		require.NoError(b, database.Close())
	}
}
