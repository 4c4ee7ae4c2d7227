//go:build unix

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

type metastoreCreditDowntimeCommand struct {
	DevDir devDirectoryFlag `placeholder:"DIR" help:"The --data-dir of a running development cluster. It replaces --secret and --metastore."`
	metastoreAccessFlags
	Downtime time.Duration `arg:"" help:"How long no catalog ran, such as 36h. No event ages by more, or beyond its age by the controller's wall clock."`
}

// Validate is called by the flag parser.
func (c *metastoreCreditDowntimeCommand) Validate() error {
	if c.Downtime <= 0 {
		return fmt.Errorf("the downtime is %v: expected a positive duration", c.Downtime)
	}
	return nil
}

func (c *metastoreCreditDowntimeCommand) Run(ctx context.Context) error {
	credentials, err := c.NewCredentials()
	if err != nil {
		return err
	}
	return c.useClient(func(client *metastore.Client) error {
		views := client.WatchView("")
		if _, err := views.Refresh(ctx); err != nil {
			return err
		}
		return clusterview.CallController(ctx, views.GetView, func(ctx context.Context, url string) error {
			credit, err := catalogclient.CreditDowntime.Call(ctx, rpc.NewClient(credentials), url, &c.Downtime)
			if err == nil {
				fmt.Printf("the events from before the downtime are now up to %v older\n", credit.Round(time.Second))
			}
			return err
		})
	})
}
