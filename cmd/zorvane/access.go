//go:build unix

package main

import (
	"fmt"
	"os"

	"log/slog"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

// clusterSecretFlag is the credential of a command that is not a node.
type clusterSecretFlag struct {
	Secret string `required:"" help:"Cluster secret. Prefer the environment variable."`
}

func (f clusterSecretFlag) openObjectStore(flags objstore.Flags) (*objstore.Store, error) {
	credentials, err := rpc.NewCredentials(f.Secret)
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

// metastoreAccessFlags locate the metastore for a command that is not a node.
type metastoreAccessFlags struct {
	clusterSecretFlag
	metastore.Config
}

func (f metastoreAccessFlags) useClient(use func(*metastore.Client) error) error {
	credentials, err := rpc.NewCredentials(f.Secret)
	if err != nil {
		return err
	}
	tlsConfig, err := f.BuildTLSConfig(credentials)
	if err != nil {
		return err
	}
	client, err := metastore.NewClient(f.Endpoints, tlsConfig, slog.Default())
	if err != nil {
		return err
	}
	defer client.Close()
	return use(client)
}
