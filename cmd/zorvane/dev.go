//go:build unix

package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tools/demo"
	"github.com/zorvane/zorvane/internal/tools/devcluster"
)

type devCommand struct {
	devcluster.Config
	Demo bool `help:"Create tenants, a dashboard and an alert, send traffic, and print a sign-in link and a query."`
}

func (c *devCommand) Run(ctx context.Context) error {
	slog.Info("starting the cluster", "data_dir", c.DataDir)
	return devcluster.Run(ctx, c.Config, slog.Default(), func(ctx context.Context, access devcluster.Access) error {
		url := access.GatewayURLs[0]
		fmt.Printf("Zorvane is ready at %s\nAdmin token: %s\n", url, access.AdminToken)
		if !c.Demo {
			return nil
		}
		return demo.Run(ctx, client.New(client.Config{URLs: access.GatewayURLs}).WithToken(access.AdminToken), url, os.Stdout)
	})
}
