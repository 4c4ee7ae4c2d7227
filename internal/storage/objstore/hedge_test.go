package objstore_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// linkBackend transfers zeros over one link, whose bandwidth the running requests share equally.
type linkBackend struct {
	objstore.Backend
	bytesPerSecond int64
	// getExtraDelay, if set, delays the chunk at offset of one request without using the link.
	getExtraDelay                         func(requestNumber, offset int64) time.Duration
	requestCount, runningCount, byteCount atomic.Int64
}

const linkChunkSize = 64 << 10

func (b *linkBackend) newStore() *objstore.Store {
	return objstore.NewStore([]objstore.Endpoint{{Location: "only", Backend: b}}, 1)
}

func (b *linkBackend) transferChunks(ctx context.Context, size int64, moveChunk func(chunk []byte, offset int64) (int, error)) error {
	requestNumber, chunk := b.requestCount.Add(1), make([]byte, linkChunkSize)
	for offset := int64(0); offset < size; offset += linkChunkSize {
		if b.getExtraDelay != nil {
			select {
			case <-time.After(b.getExtraDelay(requestNumber, offset)):
			case <-ctx.Done():
			}
		}
		time.Sleep(time.Duration(b.runningCount.Add(1) * linkChunkSize * int64(time.Second) / b.bytesPerSecond))
		b.runningCount.Add(-1)
		b.byteCount.Add(linkChunkSize)
		if _, err := moveChunk(chunk, offset); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	return nil
}

func (b *linkBackend) Put(ctx context.Context, _ string, body io.ReaderAt, size int64, _ uint32) error {
	return b.transferChunks(ctx, size, body.ReadAt)
}

func (b *linkBackend) Get(ctx context.Context, _ string, _, length int64) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	go func() {
		writer.CloseWithError(b.transferChunks(ctx, length, func(chunk []byte, _ int64) (int, error) { return writer.Write(chunk) }))
	}()
	return reader, nil
}

// runForEachTransfer runs test in simulated time, with a function that uploads data and with one that downloads as many bytes.
func runForEachTransfer(t *testing.T, name string, test func(t *testing.T, transfer func(*objstore.Store, []byte) error)) {
	t.Run(name+"/put", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			test(t, func(store *objstore.Store, data []byte) error {
				_, err := store.Put(t.Context(), "x", data)
				return err
			})
		})
	})
	t.Run(name+"/get", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // The goroutines of cancelled downloads end.
			test(t, func(store *objstore.Store, data []byte) error {
				return store.ReadInto(t.Context(), objstore.Object{Name: "x"}, 0, data)
			})
		})
	})
}

func TestSlowLinkCarriesEachByteOnce(t *testing.T) {
	for _, test := range []struct {
		count, size, bytesPerSecond int64
		maxOverhead                 float64
	}{{1, 64 << 20, 5 << 20, 0}, {8, 16 << 20, 5 << 20, 0}, {1, 8 << 20, 256 << 10, 0.05}} {
		runForEachTransfer(t, fmt.Sprintf("%+v", test), func(t *testing.T, transfer func(*objstore.Store, []byte) error) {
			link := &linkBackend{bytesPerSecond: test.bytesPerSecond}
			store, start := link.newStore(), time.Now()
			defer func() { t.Logf("%d KiB in %v", link.byteCount.Load()>>10, time.Since(start)) }()
			const roundCount = 2 // The second round has an estimate of the throughput.
			for range roundCount {
				var group errgroup.Group
				for range test.count {
					group.Go(func() error { return transfer(store, make([]byte, test.size)) })
				}
				require.NoError(t, group.Wait())
			}
			// On the slowest link a chunk takes longer than the hedge delay, so hedges start and are cancelled.
			require.InEpsilon(t, roundCount*test.count*test.size, link.byteCount.Load(), test.maxOverhead)
		})
	}
}

func TestLargeTransferOnABadConnectionIsHedged(t *testing.T) {
	for name, delay := range map[string]time.Duration{"stalled": time.Hour, "slow": 100 * time.Millisecond} {
		runForEachTransfer(t, name, func(t *testing.T, transfer func(*objstore.Store, []byte) error) {
			link := &linkBackend{bytesPerSecond: 80 << 20, getExtraDelay: func(requestNumber, offset int64) time.Duration {
				if requestNumber == 2 && offset > 8<<20 {
					return delay
				}
				return 0
			}}
			store, data, start := link.newStore(), make([]byte, 16<<20), time.Now()
			require.NoError(t, errors.Join(transfer(store, data), transfer(store, data)))
			require.Less(t, time.Since(start), 2*time.Second, "simulated time")
		})
	}
}

func TestThrottledRequestOutlastsTheThrottleWithoutHedges(t *testing.T) {
	t.Parallel()
	var runningCount, overlapCount atomic.Int32
	end := time.Now().Add(5 * time.Second)
	store := startScriptedStore(t, func(w http.ResponseWriter, _ *http.Request, requestNumber int) {
		if time.Now().After(end) {
			w.Header().Set("ETag", `"1"`)
			return
		}
		// The first three requests could be an attempt and its hedges, if the machine delays the first reply.
		if requestNumber > 3 {
			overlapCount.Add(runningCount.Add(1) - 1)
			time.Sleep(400 * time.Millisecond)
			runningCount.Add(-1)
		}
		writeS3Error(w, http.StatusServiceUnavailable, "SlowDown")
	})
	_, err := store.Put(t.Context(), "x", []byte("data"))
	require.Zero(t, overlapCount.Load())
	require.NoError(t, err)
}
