package s3server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

var testKeys = objstore.AccessKeys{AccessKey: "test", SecretKey: "test-secret"}

// startServer returns the server's address and a function that stops it.
func startServer(t testing.TB, config Config) (string, func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	addresses, done := make(chan net.Addr, 1), make(chan struct{})
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	config.Address, config.Bucket, config.Region, config.Keys = "127.0.0.1:0", "bucket", "us-east-1", testKeys
	config.OnListen = func(address net.Addr) { addresses <- address }
	var runError error
	go func() {
		defer close(done)
		runError = Run(ctx, config)
	}()
	stop := func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	select {
	case address := <-addresses:
		return address.String(), stop
	case <-done:
		require.NoError(t, runError)
		return "", nil
	}
}

func newBackend(address string, keys objstore.AccessKeys) objstore.Backend {
	return objstore.NewS3Backend(objstore.S3Config{URL: "http://" + address, Bucket: "bucket", Region: "us-east-1", Keys: keys})
}

func newStore(address string) *objstore.Store {
	return objstore.NewStore([]objstore.Endpoint{{Location: "a", Backend: newBackend(address, testKeys)}}, 2)
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestReadOnceReturnsUnalignedRanges(t *testing.T) {
	address, _ := startServer(t, Config{})
	backend := objstore.NewS3Backend(objstore.S3Config{URL: "http://" + address, Bucket: "bucket", Region: "us-east-1", Keys: testKeys, IsReadOnce: true})
	store, data := objstore.NewStore([]objstore.Endpoint{{Location: "a", Backend: backend}}, 1), generateBytes(2, 2*writeBufferSize+5000)
	_, err := store.Put(t.Context(), "packs/a/1", data)
	require.NoError(t, err)
	for _, bounds := range [][2]int{{0, len(data)}, {1, 2}, {4095, writeBufferSize + 4097}, {len(data) - 3, len(data)}} {
		actual, err := store.ReadRange(t.Context(), objstore.Object{Name: "packs/a/1"}, int64(bounds[0]), int64(bounds[1]-bounds[0]))
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[bounds[0]:bounds[1]], actual), "range %v", bounds)
	}
}

func TestObjectsSurviveRestart(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	address, stop := startServer(t, Config{Directory: directory})
	data := generateBytes(1, 20<<20)
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	locations, err := newStore(address).PutFrom(ctx, "packs/a/1", file, int64(len(data)))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.Equal(t, []string{"a"}, locations)
	stop()

	address, _ = startServer(t, Config{Directory: directory})
	store, object := newStore(address), objstore.Object{Name: "packs/a/1", Locations: locations}
	actual, err := store.ReadRange(ctx, object, 5, 10<<20)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data[5:5+10<<20], actual))
	_, err = store.ReadRange(ctx, object, int64(len(data))-1, 2)
	require.ErrorIs(t, err, objstore.ErrInvalidRange)
	_, err = store.ReadRange(ctx, object, int64(len(data)), 2)
	require.ErrorIs(t, err, objstore.ErrInvalidRange)
	size, err := store.Stat(ctx, "a", object.Name)
	require.NoError(t, err)
	require.EqualValues(t, len(data), size)

	require.NoError(t, store.Delete(ctx, object.Name))
	require.NoError(t, store.Delete(ctx, object.Name))
	_, err = store.ReadRange(ctx, object, 0, 1)
	require.ErrorIs(t, err, objstore.ErrNotFound)
	_, err = store.Stat(ctx, "a", object.Name)
	require.ErrorIs(t, err, objstore.ErrNotFound)
}

func TestListPages(t *testing.T) {
	directory := t.TempDir()
	address, _ := startServer(t, Config{Directory: directory})
	var expected, actual []string
	for i := range 2500 {
		name := fmt.Sprintf("packs/%d/%04d", i/700, i)
		path := filepath.Join(directory, "bucket", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("x"), 0o600))
		expected = append(expected, name)
	}
	store := newStore(address)
	_, err := store.Put(t.Context(), "other/1", nil)
	require.NoError(t, err)
	require.NoError(t, store.List(t.Context(), "a", "packs/", func(info objstore.Info) error {
		actual = append(actual, info.Name)
		return nil
	}))
	require.Equal(t, expected, actual)
}

func TestWrongChecksumStoresNothing(t *testing.T) {
	address, _ := startServer(t, Config{})
	backend := newBackend(address, testKeys)
	require.ErrorContains(t, backend.Put(t.Context(), "x", bytes.NewReader([]byte("data")), 4, 1), "BadDigest")
	_, err := backend.Stat(t.Context(), "x")
	require.ErrorIs(t, err, objstore.ErrNotFound)
}

func TestRequestsNeedTheKeys(t *testing.T) {
	address, _ := startServer(t, Config{})
	_, err := newStore(address).Put(t.Context(), "x", []byte("data"))
	require.NoError(t, err)

	_, err = newBackend(address, objstore.AccessKeys{AccessKey: "test", SecretKey: "wrong"}).Get(t.Context(), "x", 0, 4)
	require.ErrorContains(t, err, "SignatureDoesNotMatch")
	for _, path := range []string{"/", "/bucket", "/bucket/x"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode, path)
	}
}

func TestEachFaultIsInjected(t *testing.T) {
	ctx, directory, data := t.Context(), t.TempDir(), generateBytes(1, 100_000)
	address, stop := startServer(t, Config{Directory: directory, Faults: Profile{LostReplyRate: 1, TruncatedReadRate: 1}})
	backend := newBackend(address, testKeys)
	require.ErrorContains(t, backend.Put(ctx, "x", bytes.NewReader(data), int64(len(data)), crc32c.Checksum(data)), "InternalError")
	size, err := backend.Stat(ctx, "x")
	require.NoError(t, err)
	body, err := backend.Get(ctx, "x", 0, size)
	if err == nil {
		_, err = io.ReadAll(body)
		require.NoError(t, body.Close())
	}
	require.Error(t, err)
	stop()

	address, _ = startServer(t, Config{Directory: directory, Faults: Profile{ErrorRate: 1}})
	_, err = newBackend(address, testKeys).Get(ctx, "x", 0, size)
	require.ErrorContains(t, err, "SlowDown")
}

func TestStoreMasksHostileProfile(t *testing.T) {
	profile := Profiles["hostile"]
	profile.MaxStall, profile.BurstRate = time.Second, 0
	address, _ := startServer(t, Config{Faults: profile, Seed: 1})
	store := newStore(address)
	var group errgroup.Group
	for i := range 100 {
		group.Go(func() error {
			name, data := fmt.Sprintf("packs/%d", i), generateBytes(byte(i), 50_000)
			locations, err := store.Put(t.Context(), name, data)
			if err != nil {
				return err
			}
			actual, err := store.ReadRange(t.Context(), objstore.Object{Name: name, Locations: locations}, 7, 40_000)
			if err == nil && !bytes.Equal(actual, data[7:40_007]) {
				err = fmt.Errorf("object %s has wrong contents", name)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRequests reports the CPU time of client and server together.
func BenchmarkRequests(b *testing.B) {
	address, _ := startServer(b, Config{})
	store, data := newStore(address), generateBytes(1, 8<<20)
	_, err := store.Put(b.Context(), "x", data)
	require.NoError(b, err)
	measure := func(name string, request func() error) {
		b.Run(name, func(b *testing.B) {
			before := readCPUTime(b)
			for b.Loop() {
				require.NoError(b, request())
			}
			b.ReportMetric(float64((readCPUTime(b)-before).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
	measure("put-8MiB", func() error {
		_, err := store.Put(b.Context(), "x", data)
		return err
	})
	for _, size := range []int{8 << 10, 256 << 10, 4 << 20} {
		buffer := make([]byte, size)
		measure(fmt.Sprintf("get-%dKiB", size>>10), func() error { return store.ReadInto(b.Context(), objstore.Object{Name: "x"}, 1, buffer) })
	}
}

// BenchmarkReadLatency reports latency percentiles of 8 KiB reads under a fault profile, with and without hedging.
func BenchmarkReadLatency(b *testing.B) {
	for _, profile := range []string{"s3", "hostile"} {
		address, _ := startServer(b, Config{Faults: Profiles[profile], Seed: 1})
		store := newStore(address)
		_, err := store.Put(b.Context(), "x", generateBytes(1, 8<<10))
		require.NoError(b, err)
		for name, read := range map[string]func([]byte) error{
			"hedged":  func(buffer []byte) error { return store.ReadInto(b.Context(), objstore.Object{Name: "x"}, 0, buffer) },
			"retried": func(buffer []byte) error { return store.ReadCopyInto(b.Context(), "a", "x", 0, buffer) },
		} {
			b.Run(profile+"/"+name, func(b *testing.B) {
				const warmupCount = 1000 // These requests open the connections.
				latencies := make([]time.Duration, warmupCount+b.N)
				var group errgroup.Group
				group.SetLimit(128)
				for i := range latencies {
					group.Go(func() error {
						start := time.Now()
						defer func() { latencies[i] = time.Since(start) }()
						return read(make([]byte, 8<<10))
					})
				}
				require.NoError(b, group.Wait())
				latencies = latencies[warmupCount:]
				slices.Sort(latencies)
				for unit, permille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p99.9-ms": 999} {
					b.ReportMetric(latencies[b.N*permille/1000].Seconds()*1000, unit)
				}
			})
		}
	}
}

func TestTLSNeedsTheClusterSecret(t *testing.T) {
	credentials, err := rpc.NewCredentials("a secret for this test")
	require.NoError(t, err)
	otherCredentials, err := rpc.NewCredentials("the secret of another cluster")
	require.NoError(t, err)
	address, _ := startServer(t, Config{TLS: credentials.ServerTLSConfig()})
	stat := func(scheme string, credentials *rpc.Credentials) error {
		config := objstore.S3Config{URL: scheme + address, Bucket: "bucket", Region: "us-east-1", Keys: testKeys, TLS: credentials.ClientTLSConfig()}
		_, err := objstore.NewS3Backend(config).Stat(t.Context(), "x")
		return err
	}
	require.ErrorIs(t, stat("https://", credentials), objstore.ErrNotFound)
	require.ErrorContains(t, stat("https://", otherCredentials), "certificate")
	require.NotErrorIs(t, stat("http://", credentials), objstore.ErrNotFound)
}
