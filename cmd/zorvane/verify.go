package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/objstore"
	"github.com/zorvane/zorvane/internal/rpc"
	"github.com/zorvane/zorvane/internal/verify"
)

type verifyCommand struct {
	Secret    string           `required:"" help:"Cluster secret. Prefer the environment variable."`
	Metastore metastore.Config `embed:""`
	Objects   objstore.Flags   `embed:""`
	Options   verify.Options   `embed:""`
	JSON      bool             `help:"Print the report as JSON."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	credentials, err := rpc.NewCredentials(c.Secret)
	if err != nil {
		return err
	}
	store, err := c.Objects.Open(credentials)
	if err != nil {
		return err
	}
	tlsConfig, err := c.Metastore.BuildTLSConfig(credentials)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	client, err := metastore.NewClient(c.Metastore.Endpoints, tlsConfig, logger)
	if err != nil {
		return err
	}
	defer client.Close()
	report, err := verify.Run(ctx, client, store, c.Options, logger)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		_, err = fmt.Print(report)
	}
	if err == nil && len(report.Problems) > 0 {
		return fmt.Errorf("verification found %d problems", len(report.Problems))
	}
	return err
}
