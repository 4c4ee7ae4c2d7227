package queryapi

import (
	"context"
	"net/http"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// runInSlot runs compute, which does no I/O, within the share that owner has of the gateway's processors. Equal tails share one result
// of the query workers, so the limits on queries do not bound this work.
func (q *API) runInSlot(ctx context.Context, owner *tenant.Tenant, compute func() error) error {
	slot, err := q.mergeSlots.NewJob(owner.ID, owner.Limits.Weight).Acquire(ctx)
	if err != nil {
		return err
	}
	defer slot.Release()
	return compute()
}

func (q *API) annotateRowsInSlot(ctx context.Context, owner *tenant.Tenant, response *queryclient.Response) (annotations []api.Annotation, err error) {
	err = q.runInSlot(ctx, owner, func() (err error) {
		annotations, err = annotateRows(response)
		return err
	})
	return annotations, err
}

// writeEventReply is writeChargedJSON for a reply with events, which buildReply annotates. Only the delivery is outside a slot.
func (q *API) writeEventReply(ctx context.Context, w http.ResponseWriter, owner *tenant.Tenant, buildReply func() any) error {
	scratch := body.GetBuffer(0)
	defer scratch.Release()
	var encoded []byte
	err := q.runInSlot(ctx, owner, func() (err error) {
		encoded, err = httpapi.AppendJSON(scratch.Bytes, buildReply())
		return err
	})
	if err == nil {
		httpapi.SetReplyDeadline(w)
		httpapi.WriteBody(w, http.StatusOK, httpapi.JSONContentType, encoded)
	}
	return err
}
