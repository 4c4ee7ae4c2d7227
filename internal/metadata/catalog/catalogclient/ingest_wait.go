package catalogclient

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/tenant"
)

// CodeIngestNotVisible is the code of a wait for ingest that failed. Its class is Unavailable.
const CodeIngestNotVisible = "ingest_not_visible"

// IngestWaitTimeout is below the 30 s after which many HTTP clients time out without receiving the error.
const IngestWaitTimeout = 20 * time.Second

// ingestWaitCatalogCount is the number of catalogs that a client asks at once, since a frozen one looks like one that waits.
const ingestWaitCatalogCount = 2

// IngestWaitProcedure is the procedure behind [Client.WaitForIngest].
var IngestWaitProcedure = rpc.Procedure[tenant.Ref, Version]("catalog/WaitForIngest")

// CommitWaitProcedure is the procedure behind [Client.WaitForCommits]. It requires cluster version 3.
var CommitWaitProcedure = rpc.Procedure[tenant.Ref, Version]("catalog/WaitForCommits")

// WaitForIngest returns a snapshot that has every event of owner that was acknowledged before the call.
func (c *Client) WaitForIngest(ctx context.Context, owner tenant.Ref) (snapshot int64, err error) {
	return c.callWait(ctx, IngestWaitProcedure, owner)
}

// WaitForCommits is WaitForIngest, but accepts a snapshot in which some of those events are quarantined, unless their claims are deferred.
func (c *Client) WaitForCommits(ctx context.Context, owner tenant.Ref) (snapshot int64, err error) {
	return c.callWait(ctx, CommitWaitProcedure, owner)
}

// callWait repeats the call on the current view until a catalog answers, since one wait can span the restarts of all that it asked.
func (c *Client) callWait(ctx context.Context, procedure rpc.Procedure[tenant.Ref, Version], owner tenant.Ref) (snapshot int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, IngestWaitTimeout+time.Second)
	defer cancel()
	for backoff := (retry.Backoff{}); ; {
		snapshot, isAnswered, err := c.callWaitOnce(ctx, procedure, owner)
		if isAnswered || !backoff.Wait(ctx) {
			return snapshot, err
		}
	}
}

func (c *Client) callWaitOnce(ctx context.Context, procedure rpc.Procedure[tenant.Ref, Version], owner tenant.Ref) (snapshot int64, isAnswered bool, err error) {
	type outcome struct {
		version *Version
		err     error
	}
	catalogs := c.rankCatalogs()
	catalogs = catalogs[:min(len(catalogs), ingestWaitCatalogCount)]
	outcomes := make(chan outcome, len(catalogs))
	for _, target := range catalogs {
		go func() {
			version, err := procedure.Call(ctx, c.rpc, target.URL, &owner)
			outcomes <- outcome{version, err}
		}()
	}
	err = apierror.New(apierror.Unavailable, CodeIngestNotVisible, "no catalog answered (wait_for_ingest)")
	for range catalogs {
		switch result := <-outcomes; {
		case result.err == nil:
			return result.version.Snapshot, true, nil
		case apierror.HasCode(result.err, CodeIngestNotVisible), apierror.From(result.err).Class == apierror.Throttled:
			isAnswered, err = true, result.err
		}
	}
	return 0, isAnswered, err
}
