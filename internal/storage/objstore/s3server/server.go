// Package s3server is the object-store role: versitygw's S3 server over a local directory, with
// fsync before each acknowledgement and optional injected faults. It stands in for S3.
package s3server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"golang.org/x/time/rate"

	"github.com/zorvane/zorvane/internal/platform/durable"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// Config configures a server.
type Config struct {
	// Directory holds the objects, as Directory/Bucket/NAME. Its file system must support extended attributes.
	Directory string
	// Address is the host:port to listen on.
	Address string
	Bucket  string
	Region  string
	// Zone, if set, is sent in each reply.
	Zone string
	// Keys or one of OtherKeys must sign every request.
	Keys      objstore.AccessKeys
	OtherKeys []objstore.AccessKeys
	// TLS, if set, is required of every connection.
	TLS    *tls.Config
	Faults Profile
	// Seed seeds the fault injector.
	Seed uint64
	// OnListen, if set, is called with the bound address once the server accepts connections.
	OnListen func(net.Addr)
	// SetReadinessCheck, if set, makes the server create a start marker, and receives a check that passes once that is deleted.
	SetReadinessCheck func(check func() error)
}

const (
	maxConnections      = 20000
	bucketCheckInterval = time.Second
	// versitygw allocates and clears one buffer for each request. A large one halves the CPU time of
	// a PUT, and a small one that of a small GET (journal/object-store.md).
	writeBufferSize = 1 << 20
	readBufferSize  = 32 << 10
)

// Run serves until ctx is cancelled, or the bucket's directory is gone.
func Run(ctx context.Context, config Config) error {
	if config.Keys.AccessKey == "" || config.Keys.SecretKey == "" {
		return errors.New("the object store needs an access key and a secret key")
	}
	storage, err := openStorage(config, writeBufferSize, true)
	if err != nil {
		return fmt.Errorf("open object directory %s: %w", config.Directory, err)
	}
	defer storage.Shutdown()
	reader, err := openStorage(config, readBufferSize, false)
	if err != nil {
		return fmt.Errorf("open object directory %s: %w", config.Directory, err)
	}
	defer reader.Shutdown()

	marker := startMarker{bucketDirectory: filepath.Join(config.Directory, config.Bucket)}
	if config.SetReadinessCheck != nil {
		if marker, err = createStartMarker(marker.bucketDirectory); err != nil {
			return fmt.Errorf("create start marker: %w", err)
		}
		config.SetReadinessCheck(marker.checkReady)
	}

	isListening := make(chan struct{})
	options := []s3api.Option{
		s3api.WithQuiet(),
		s3api.WithKeepAlive(),
		s3api.WithConcurrencyLimiter(maxConnections, maxConnections),
		s3api.WithMpMaxParts(10000),
		s3api.WithOnListenAddrs(func(addresses []net.Addr) {
			if config.OnListen != nil {
				config.OnListen(addresses[0])
			}
			close(isListening)
		}),
	}
	limited, err := newPayloadLimiter(newSplitStorage(newSnapshotLister(storage), reader), marker.bucketDirectory, config.readDiskSpace)
	if err != nil {
		return fmt.Errorf("list the payloads in %s: %w", config.Directory, err)
	}
	disk := &reservingStorage{Backend: limited, readDiskSpace: config.readDiskSpace}
	releaseName := release.GetName()
	options = append(options, s3api.WithMiddleware("/", func(request fiber.Ctx) error {
		request.Set(objstore.ZoneHeader, config.Zone)
		request.Set(objstore.ReleaseHeader, releaseName)
		if request.Query("prefix") == objstore.StartMarkerPrefix {
			request.Set(objstore.FullHeader, strconv.FormatBool(disk.isFull()))
		}
		return request.Next()
	}))
	if config.TLS != nil {
		tlsConfig := config.TLS.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"}
		options = append(options, s3api.WithWrapListener(func(l net.Listener) net.Listener { return batchingListener{l, tlsConfig} }))
	}
	injector := &faultInjector{
		Backend: disk, profile: config.Faults, shutdown: ctx.Done(), random: rand.New(rand.NewPCG(config.Seed, 0)), limiters: map[requestClass]*rate.Limiter{},
	}
	root := auth.Account{Access: config.Keys.AccessKey, Secret: config.Keys.SecretKey, Role: auth.RoleAdmin}
	server, err := s3api.New(injector, middlewares.RootUserConfig{Access: root.Access, Secret: root.Secret},
		config.Region, accounts{auth.NewIAMServiceSingle(root), config.OtherKeys}, nil, nil, nil, nil, options...)
	if err != nil {
		return fmt.Errorf("create S3 server: %w", err)
	}

	served := make(chan error, 1)
	go func() { served <- server.ServeMultiPort([]string{config.Address}) }()
	select {
	case err := <-served:
		return err
	case <-isListening:
	}
	for {
		select {
		case err := <-served:
			return err
		case <-ctx.Done():
			return server.ShutDown()
		case <-time.After(bucketCheckInterval):
			if err := marker.checkBucket(); err != nil {
				return errors.Join(err, server.ShutDown())
			}
		}
	}
}

// openStorage opens the directory and creates the bucket. It sets the bucket's owner on every
// start, which also completes a creation that a crash interrupted.
func openStorage(config Config, bufferSize int, isDirect bool) (*posix.Posix, error) {
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	bucketDirectory := filepath.Join(directory, config.Bucket)
	if err := os.MkdirAll(bucketDirectory, 0o700); err != nil {
		return nil, err
	}
	storage, err := posix.New(directory, meta.XattrMeta{}, posix.PosixOpts{
		AbsolutePaths: true,
		Fsync:         true,
		IOBufferSize:  bufferSize,
		EnableODirect: isDirect, // A file system without it gets buffered I/O.
		// The ETag is the client's CRC32C, so no MD5 is computed.
		DataIntegrityEtag: true,
		// One process owns the directory.
		ObjectLockMode: posix.ObjectLockModeLocal,
	})
	if err != nil {
		return nil, err
	}
	acl, err := json.Marshal(auth.ACL{Owner: config.Keys.AccessKey})
	if err != nil {
		return nil, err
	}
	if err := storage.PutBucketAcl(context.Background(), config.Bucket, acl); err != nil {
		return nil, fmt.Errorf("set owner of bucket %s: %w", config.Bucket, err)
	}
	for _, path := range []string{bucketDirectory, directory, filepath.Dir(directory)} {
		if err := durable.SyncDirectory(path); err != nil {
			return nil, err
		}
	}
	return storage, nil
}
