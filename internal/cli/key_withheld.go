package cli

import (
	"context"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
)

type revokedKeyArguments struct {
	tenantArgument
	KeyID string `arg:"" help:"ID of the revoked key, from the warning requests_withheld of zorvane status."`
}

// resolveWithheldRequests calls resolve, and reports the count after verb.
func (c *revokedKeyArguments) resolveWithheldRequests(
	ctx context.Context, streams Streams, verb string, resolve func(*client.Client, context.Context, string, string) (api.WithheldRequests, error),
) error {
	return c.useClient(func(admin *client.Client) error {
		withheld, err := resolve(admin, ctx, c.Tenant, c.KeyID)
		if err == nil {
			streams.printNotice("%s %d withheld requests of key %s.", verb, withheld.Requests, c.KeyID)
		}
		return err
	})
}

type keyReleaseCommand struct{ revokedKeyArguments }

func (c *keyReleaseCommand) Run(ctx context.Context, streams Streams) error {
	return c.resolveWithheldRequests(ctx, streams, "Released", (*client.Client).ReleaseWithheldRequests)
}

type keyDiscardCommand struct{ revokedKeyArguments }

func (c *keyDiscardCommand) Run(ctx context.Context, streams Streams) error {
	return c.resolveWithheldRequests(ctx, streams, "Discarded", (*client.Client).DiscardWithheldRequests)
}
