//go:build unix

package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/zorvane/zorvane/internal/backup"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// clusterSecretFlag is the credential of a command that is not a node.
type clusterSecretFlag struct {
	rpc.SecretFlags
}

func (f clusterSecretFlag) openObjectStore(flags objstore.Flags) (*objstore.Store, error) {
	credentials, err := f.NewCredentials()
	if err != nil {
		return nil, err
	}
	store, err := flags.Open(credentials)
	if err != nil {
		return nil, err
	}
	store.EnableCircuitBreakers(func(location string) {
		fmt.Fprintf(os.Stderr, "object store %s does not answer: this command sends it no more requests\n", location)
	})
	return store, nil
}

// loadClusterZones tells store, which was opened with flags, of the zones that the controller has recorded.
func loadClusterZones(ctx context.Context, client *metastore.Client, store *objstore.Store, flags objstore.Flags) error {
	zones, err := backup.LookUpStoreZones(ctx, client)
	if err == nil && flags.Copies > 1 {
		store.SetClusterZones(zones)
	}
	return err
}

// metastoreAccessFlags locate the metastore for a command that is not a node.
type metastoreAccessFlags struct {
	clusterSecretFlag
	metastore.Config
}

func (f metastoreAccessFlags) useClient(use func(*metastore.Client) error) error {
	credentials, err := f.NewCredentials()
	if err != nil {
		return err
	}
	client, err := metastore.NewClient(f.Endpoints, credentials.ClientTLSConfig(), slog.Default())
	if err != nil {
		return err
	}
	defer client.Close()
	return use(client)
}
