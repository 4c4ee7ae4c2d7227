package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"

	"github.com/zorvane/zorvane/internal/node"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/objstore/s3server"
)

type objectStoreCommand struct {
	node.Flags
	objstore.BucketFlags
	S3Listen  string `name:"s3-listen" env:"ZORVANE_S3_LISTEN" default:"127.0.0.1:8421" help:"Address of the S3 listener. Off loopback it uses TLS."`
	Faults    string `default:"none" enum:"none,s3,hostile" help:"Injected latency and errors: none, s3 or hostile."`
	FaultSeed uint64 `help:"Seed of the fault injector (default: random)."`
}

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
			Keys:      objstore.DeriveAccessKeys(n.Credentials),
			Faults:    s3server.Profiles[c.Faults],
			Seed:      cmp.Or(c.FaultSeed, rand.Uint64()),
		}
		if !address.IP.IsLoopback() {
			config.TLS = n.Credentials.ServerTLSConfig()
		}
		config.OnListen = func(bound net.Addr) {
			n.SetReadinessCheck(func() error { return nil })
			n.Logger.Info("serving S3", "address", bound.String(), "tls", config.TLS != nil, "faults", c.Faults, "fault_seed", config.Seed)
		}
		return s3server.Run(ctx, config)
	})
}
