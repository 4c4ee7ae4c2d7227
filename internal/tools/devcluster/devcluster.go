// Package devcluster runs a whole cluster on one machine, each node as a child process.
package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

const readyPollInterval = 50 * time.Millisecond

// Config holds the flags of `zorvane dev`.
type Config struct {
	DataDir         string `default:"zorvane-data" type:"path" help:"Directory for the data of all nodes."`
	Listen          string `default:"127.0.0.1:8420" help:"Address of the first gateway's API."`
	PostgresListen  string `help:"Address at which the first gateway serves the PostgreSQL protocol (default: none)."`
	AdminToken      string `help:"Bearer token of the /admin endpoints (default: random, saved in the data directory)."`
	AllowsPlaintext bool   `name:"api-allow-plaintext" help:"Allow --listen and --postgres-listen beyond loopback, where keys cross the network unencrypted."`
	Gateways        int    `default:"2" help:"Number of gateways."`
	Writers         int    `default:"3" help:"Number of writers."`
	QueryWorkers    int    `default:"3" help:"Number of query workers."`
	ObjectStores    int    `default:"1" help:"Number of object store nodes. With several, each object has two copies."`
	Queues          int    `default:"3" help:"Number of queue nodes, at least 3."`
	Zones           int    `default:"1" help:"Number of zones, named a, b, c and so on, over which the nodes of each role are spread."`
	ObjectFaults    string `default:"s3" enum:"none,s3,throttled,hostile" help:"Latency and errors that the object store injects: none, s3, throttled or hostile."`

	CPUs map[string]string `name:"cpus" placeholder:"ROLE=FIRST-LAST" help:"CPUs that the nodes of a role divide among them, on Linux (default: all roles share all CPUs)."`
}

// Access is what a client needs to use a cluster.
type Access struct {
	GatewayURLs []string
	AdminToken  string
}

// Run supervises a cluster until ctx ends. It calls onReady once ingest and
// queries work; if that returns an error, the cluster stops.
func Run(ctx context.Context, config Config, logger *slog.Logger, onReady func(context.Context, Access) error) error {
	if min(config.Gateways, config.Writers, config.QueryWorkers, config.ObjectStores) < 1 {
		return fmt.Errorf("--gateways, --writers, --query-workers and --object-stores are %d, %d, %d and %d: each must be at least 1",
			config.Gateways, config.Writers, config.QueryWorkers, config.ObjectStores)
	}
	if config.Queues < minQueueCount {
		return fmt.Errorf("--queues is %d: expected at least %d", config.Queues, minQueueCount)
	}
	if config.Zones < 1 || config.Zones > len(zoneNames) {
		return fmt.Errorf("--zones is %d: expected 1 to %d", config.Zones, len(zoneNames))
	}
	lock, err := lockDirectory(config.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	saved, err := loadState(config)
	if err != nil {
		return err
	}
	if err := api.CheckAdminToken(saved.AdminToken, config.Listen); err != nil {
		return err
	}
	if !config.AllowsPlaintext {
		if err := cmp.Or(api.CheckPlaintextAddress("--listen", config.Listen), api.CheckPlaintextAddress("--postgres-listen", config.PostgresListen)); err != nil {
			return err
		}
	}
	defer saved.releasePorts()
	processes, access, err := planProcesses(config, saved)
	if err != nil {
		return err
	}
	for _, planned := range processes {
		planned.environment = append(planned.environment, fmt.Sprint("ZORVANE_API_ALLOW_PLAINTEXT=", config.AllowsPlaintext))
	}
	if err := saved.save(); err != nil {
		return err
	}

	s := &supervisor{directory: config.DataDir, logger: logger, processes: processes}
	s.isNew.Store(!saved.IsBootstrapped)
	defer s.stop()
	if err := s.start(); err != nil {
		return err
	}
	for _, url := range access.GatewayURLs {
		gatewayClient := client.New(client.Config{URLs: []string{url}})
		for gatewayClient.CheckReady(ctx) != nil {
			if !retry.Sleep(ctx, readyPollInterval) {
				return nil
			}
		}
		if s.isNew.Swap(false) {
			saved.IsBootstrapped = true
			if err := saved.save(); err != nil {
				return err
			}
		}
	}
	if err := onReady(ctx, access); err != nil && ctx.Err() == nil {
		return err
	}
	<-ctx.Done()
	return nil
}

// lockDirectory keeps a second supervisor from starting nodes on the same disks.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Join(directory, logDirectory), 0o700); err != nil {
		return nil, fmt.Errorf("create --data-dir: %w", err)
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	// A supervisor that was just killed holds the lock until the kernel has closed its files.
	for deadline := time.Now().Add(2 * time.Second); ; time.Sleep(readyPollInterval) {
		if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return file, nil
		}
		if time.Now().After(deadline) {
			_ = file.Close()
			return nil, fmt.Errorf("another cluster is running on --data-dir %s: %w", directory, err)
		}
	}
}
