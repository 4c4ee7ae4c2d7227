package controller

import (
	"context"
	"fmt"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/freshness"
	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/tenant"
)

// DropDuplicatePointers calls [quarantine.Manager.DropDuplicatePointers] in the current term.
func (c *Controller) DropDuplicatePointers(ctx context.Context, finder dedupclient.Claimer) error {
	t := c.current.Load()
	if t == nil {
		return metaapi.ErrNotController
	}
	return t.quarantine.DropDuplicatePointers(ctx, finder)
}

// serveDowntimeCredit serves [catalogclient.CreditDowntime].
func (c *Controller) serveDowntimeCredit(ctx context.Context, limit *time.Duration) (*time.Duration, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metaapi.ErrNotController
	}
	maxCredit, err := t.clock.CreditDowntime(ctx, *limit)
	return &maxCredit, err
}

// serveWithheldDecision serves [catalogclient.ResolveWithheld].
func (c *Controller) serveWithheldDecision(ctx context.Context, decision *catalogclient.WithheldDecision) (*int, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metaapi.ErrNotController
	}
	return t.quarantine.ResolveWithheld(ctx, decision)
}

// serveKeyCreation serves [catalogclient.CreateDocumentKeyProcedure].
func (c *Controller) serveKeyCreation(ctx context.Context, owner *tenant.Ref) (*struct{}, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metaapi.ErrNotController
	}
	return &struct{}{}, t.keys.CreateKey(ctx, *owner)
}

// serveDeletion serves [catalogclient.CreateDeletionProcedure].
func (c *Controller) serveDeletion(ctx context.Context, request *catalogclient.DeletionRequest) (*int64, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metaapi.ErrNotController
	}
	return t.erasure.CreateDeletion(ctx, request)
}

// serveLostIndex serves [catalogclient.LostIndexProcedure].
func (c *Controller) serveLostIndex(_ context.Context, lost *catalogclient.LostIndex) (*struct{}, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metaapi.ErrNotController
	}
	t.indexes.ReportLost(*lost)
	return &struct{}{}, nil
}

// serveUsageUpdate serves [catalogclient.UpdateUsageProcedure].
func (c *Controller) serveUsageUpdate(ctx context.Context, _ *struct{}) (*struct{}, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metaapi.ErrNotController
	}
	return &struct{}{}, t.usage.UpdateUsage(ctx)
}

// serveForcedCompaction serves [catalogclient.ForceCompaction].
func (c *Controller) serveForcedCompaction(ctx context.Context, _ *struct{}) (*struct{}, error) {
	t := c.current.Load()
	if t == nil {
		return nil, metaapi.ErrNotController
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.lifetime, cancel)()
	return &struct{}{}, t.forceCompaction(ctx)
}

// forceCompaction returns once every event that was acknowledged before the call is in the final tier.
func (t *term) forceCompaction(ctx context.Context) error {
	if err := freshness.WaitForAllTenants(ctx, freshness.Sources{Metastore: t.Metastore, Views: t.Views, Queue: t.Queue}); err != nil {
		return fmt.Errorf("wait for the writers: %w", err)
	}
	if err := t.Entries.Sync(ctx); err != nil {
		return err
	}
	if err := t.quarantine.WaitForDeferredClaims(ctx); err != nil {
		return err
	}
	err := t.dispatcher.ForceCompaction(ctx)
	t.health.ReportResult(ctx, "usage", t.usage.UpdateUsage(ctx)) // It deletes the writers' entries that compaction has emptied.
	return err
}
