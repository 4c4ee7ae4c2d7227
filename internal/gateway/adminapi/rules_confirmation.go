package adminapi

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

const (
	// rulesConfirmationTimeout is the time within which saved rules apply.
	rulesConfirmationTimeout = 5 * time.Second
	probeTimeout             = time.Second
)

// confirmRules returns nil once every running gateway has the tenants of this one's view, and so the digest of their rules. Ingest
// does not wait for the metastore, so a gateway that is paused or cut off would go on with the earlier rules. One that starts
// catches up before it serves.
func (a *API) confirmRules(ctx context.Context) error {
	confirmationCtx, cancel := context.WithTimeout(ctx, rulesConfirmationTimeout)
	defer cancel()
	unconfirmed := a.Peers.ConfirmTenants(confirmationCtx, a.node.Role)
	probeCtx, cancelProbes := context.WithTimeout(ctx, probeTimeout)
	defer cancelProbes()
	names := make([]string, len(unconfirmed))
	var probes sync.WaitGroup
	for index, n := range unconfirmed {
		probes.Go(func() {
			if !n.IsStopped && n.Name != a.node.Name && !isConnectionRefused(probeCtx, n) {
				names[index] = n.Name
			}
		})
	}
	probes.Wait()
	if names = slices.DeleteFunc(names, func(name string) bool { return name == "" }); len(names) == 0 {
		return nil
	}
	return apierror.New(apierror.Unavailable, "rules_unconfirmed",
		"the rules are in force, but the gateways %v do not answer, and may store events without them; repeat the request", names)
}

// isConnectionRefused reports whether the machine of n answers that no process has its port.
func isConnectionRefused(ctx context.Context, n clusterview.Node) bool {
	nodeURL, err := url.Parse(n.URL)
	if err != nil {
		return false
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", nodeURL.Host)
	if err == nil {
		_ = connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
