package compaction_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/controller/storagetest"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// gatedBackend stores only the packs that gate accepts.
type gatedBackend struct {
	objstore.Backend
	gate objstore.Backend
}

func (b gatedBackend) Put(ctx context.Context, name string, body io.ReaderAt, size int64, checksum uint32) error {
	if strings.HasPrefix(name, packmeta.PackObjectPrefix) {
		if err := b.gate.Put(ctx, name, body, size, checksum); err != nil {
			return err
		}
	}
	return b.Backend.Put(ctx, name, body, size, checksum)
}

func TestFullStoreIsCompactedPackByPackThroughItsReserve(t *testing.T) {
	c, first, second := storagetest.StartWithTwoTenants(t)
	var reservedBytes atomic.Int64 // The store is full once this is positive.
	gate := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size, _ := io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"1"`)
		if limit := reservedBytes.Load(); limit > 0 && (size > limit || r.Header.Get("X-Amz-Meta-"+objstore.ReclaimMetadataKey) == "") {
			w.WriteHeader(http.StatusInsufficientStorage)
		}
	}))
	t.Cleanup(gate.Close)
	config := objstore.S3Config{URL: gate.URL, Bucket: "bucket", Region: "us-east-1", Keys: objstore.AccessKeys{AccessKey: "a", SecretKey: "b"}}
	c.Objects = objstore.NewStore([]objstore.Endpoint{{Location: "s3", Backend: gatedBackend{c.Backends[0], objstore.NewS3Backend(config)}}}, 1)

	random, expectedIDs := rand.New(rand.NewPCG(1, 2)), map[packmeta.Stream][]int64{}
	var packs []*packmeta.Pack
	for range 3 {
		var files []storagetest.File
		for _, stream := range []packmeta.Stream{first, second} {
			ids := make([]int64, 500)
			for index := range ids {
				ids[index] = random.Int64N(1e12)
			}
			files, expectedIDs[stream] = append(files, c.NewFile(stream, ids...)), append(expectedIDs[stream], ids...)
		}
		packs = append(packs, c.Commit(files...))
	}
	reservedBytes.Store(packs[0].Size * 5 / 4)
	c.Config.WriterWindow = 100 * time.Millisecond
	c.StartCatalog()
	c.StartCompactor()
	c.WaitUntil("the writers' packs are deleted", func() bool {
		return !slices.ContainsFunc(packs, func(pack *packmeta.Pack) bool { return c.CountCopies(pack.Object) > 0 })
	})
	for stream, ids := range expectedIDs {
		require.Equal(t, slices.Sorted(slices.Values(ids)), c.ReadIDs(stream))
	}
	c.WaitForProblems()
}
