package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/platform/retry"
)

// NodeCommand is `zorvane node`.
type NodeCommand struct {
	List      nodeListCommand      `cmd:"" help:"List the nodes."`
	CheckStop nodeCheckStopCommand `cmd:"" help:"Succeed if the node may be stopped or restarted now, and otherwise say why not."`
	Drain     nodeDrainCommand     `cmd:"" help:"Move work off a node. The mark survives restarts."`
	Undrain   nodeUndrainCommand   `cmd:"" help:"Let a drained node take work again."`
	Remove    nodeRemoveCommand    `cmd:"" help:"Forget a node that is down and holds no partition."`
}

type nodeListCommand struct {
	AdminFlags
	JSONFlag
}

func (c *nodeListCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		status, err := admin.GetClusterStatus(ctx)
		if err != nil {
			return err
		} else if c.JSON {
			return writeIndentedJSON(streams.Output, map[string]any{"nodes": status.Nodes})
		}
		return writeTable(streams.Output, buildNodeTable(status))
	})
}

type nodeArgument struct {
	AdminFlags
	Node string `arg:"" help:"Name of the node."`
}

type nodeCheckStopCommand struct {
	nodeArgument
	Wait time.Duration `env:"-" placeholder:"TIMEOUT" help:"Wait up to this long until the node may be stopped."`
}

func (c *nodeCheckStopCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		for deadline := time.Now().Add(c.Wait); ; {
			status, err := admin.GetClusterStatus(ctx)
			if err != nil && !client.IsRetryable(err) {
				return err
			}
			if err == nil {
				if target, exists := status.GetNode(c.Node); !exists {
					err = fmt.Errorf("the status lists no node of that name; object stores have their names from --object-endpoints: %v", status.ObjectStores)
				} else if err = status.CheckStop(target); err == nil {
					streams.printNotice("%s can be stopped.", c.Node)
					return nil
				}
			}
			if time.Now().After(deadline) || !retry.Sleep(ctx, statusPollInterval) {
				return fmt.Errorf("do not stop %s: %w", c.Node, err)
			}
		}
	})
}

type nodeDrainCommand struct {
	nodeArgument
	Wait  bool `env:"-" help:"Wait until the node has no partition."`
	Force bool `env:"-" help:"Drain even if too few nodes of the role would remain."`
}

func (c *nodeDrainCommand) Run(ctx context.Context, streams Streams) error {
	return c.useClient(func(admin *client.Client) error {
		status, err := admin.GetClusterStatus(ctx)
		if err == nil && !c.Force {
			err = checkDrainable(status.Nodes, c.Node)
		}
		if err == nil {
			err = admin.SetNodeDraining(ctx, c.Node, true)
		}
		if err != nil || !c.Wait {
			return err
		}
		for previousCount := 0; retry.Sleep(ctx, statusPollInterval); {
			if status, err = admin.GetClusterStatus(ctx); err != nil && !client.IsRetryable(err) {
				return err
			} else if err != nil || status.Stale {
				continue
			}
			count := status.CountPartitions(c.Node)
			if count == 0 {
				streams.printNotice("%s is drained and can be stopped.", c.Node)
				return nil
			} else if count != previousCount {
				streams.printNotice("%s has %s.", c.Node, formatCount(int64(count), "partition"))
			}
			previousCount = count
		}
		return context.Cause(ctx)
	})
}

// checkDrainable returns an error if the work of the named node has no other node to move to.
func checkDrainable(nodes []api.NodeStatus, name string) error {
	index := slices.IndexFunc(nodes, func(n api.NodeStatus) bool { return n.Name == name })
	if index < 0 {
		return nil // The server reports it.
	}
	role, requiredCount, remainingCount := nodes[index].Role, 1, 0
	switch role {
	case "metastore":
		return fmt.Errorf("%s is a metastore member, which is not drained: use `zorvane metastore-admin remove-member %[1]s`", name)
	case "queue":
		requiredCount = 3
	}
	for _, n := range nodes {
		if n.Role == role && n.Name != name && n.Live && !n.Draining {
			remainingCount++
		}
	}
	if remainingCount < requiredCount {
		return fmt.Errorf("draining %s would leave %s, and the minimum is %d: start another first, or use --force",
			name, formatCount(int64(remainingCount), role+" node"), requiredCount)
	}
	return nil
}

type nodeUndrainCommand struct{ nodeArgument }

func (c *nodeUndrainCommand) Run(ctx context.Context) error {
	return c.useClient(func(admin *client.Client) error { return admin.SetNodeDraining(ctx, c.Node, false) })
}

type nodeRemoveCommand struct{ nodeArgument }

func (c *nodeRemoveCommand) Run(ctx context.Context) error {
	return c.useClient(func(admin *client.Client) error { return admin.RemoveNode(ctx, c.Node) })
}
