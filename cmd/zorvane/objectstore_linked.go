//go:build unix && !production

package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"

	"github.com/zorvane/zorvane/internal/platform/node"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/s3server"
)

func (c *objectStoreCommand) Run(ctx context.Context) error {
	address, err := net.ResolveTCPAddr("tcp", c.S3Listen)
	if err != nil {
		return fmt.Errorf("resolve --s3-listen: %w", err)
	}
	return runNode(ctx, "object-store", c.Flags, func(n *node.Node) error {
		config := s3server.Config{
			Directory: filepath.Join(n.DataDirectory, "objects"),
			Address:   c.S3Listen,
			Bucket:    c.Bucket,
			Region:    c.Region,
			Zone:      n.Zone,
			Keys:      objstore.DeriveAccessKeys(n.Credentials),
			OtherKeys: objstore.DeriveRotationKeys(n.Credentials),
			Faults:    s3server.Profiles[c.Faults],
			Seed:      cmp.Or(c.FaultSeed, rand.Uint64()),
		}
		if !address.IP.IsLoopback() {
			config.TLS = n.Credentials.ServerTLSConfig()
		}
		config.SetReadinessCheck = n.SetReadinessCheck
		config.OnListen = func(bound net.Addr) {
			n.Logger.Info("serving S3", "address", bound.String(), "tls", config.TLS != nil, "faults", c.Faults, "fault_seed", config.Seed)
		}
		return s3server.Run(ctx, config)
	})
}
