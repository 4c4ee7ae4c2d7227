package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

// ClusterCommand is `zorvane cluster`.
type ClusterCommand struct {
	RaiseVersion clusterRaiseVersionCommand `cmd:"" help:"Finish an upgrade. Nodes start to use the new formats, and the previous release can no longer run."`
}

type clusterRaiseVersionCommand struct {
	AdminFlags
	NewVersion int `arg:"" help:"The cluster's version plus one."`
}

func (c *clusterRaiseVersionCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		if err := admin.RaiseClusterVersion(ctx, c.NewVersion); err != nil {
			return err
		}
		streams.printNotice("The cluster version is %d.", c.NewVersion)
		return nil
	})
}

// buildVersionTable shows the cluster version, and the releases of the object stores, which the node table lacks.
func buildVersionTable(status api.ClusterStatus) [][]string {
	rows := [][]string{{"CLUSTER VERSION", fmt.Sprint(status.ClusterVersion)}}
	for _, name := range slices.Sorted(maps.Keys(status.ObjectStoreReleases)) {
		rows = append(rows, []string{"RELEASE OF STORE " + name, status.ObjectStoreReleases[name]})
	}
	return rows
}
