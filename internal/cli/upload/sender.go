package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

// savedRequest has all that identifies a request, so that a later run repeats it exactly, whatever its input and options.
type savedRequest struct {
	Key          string     `json:"key"`
	FirstAttempt time.Time  `json:"first_attempt"`
	Table        string     `json:"table"`
	ContentType  string     `json:"content_type,omitempty"`
	IsOTLP       bool       `json:"is_otlp,omitempty"`
	OTLPTable    string     `json:"otlp_table,omitempty"`
	Parameters   url.Values `json:"parameters,omitempty"`
	// Body is compressed with zstd.
	Body []byte `json:"body"`
}

// sendChunks repeats the unacknowledged requests of earlier runs, and then sends r.chunks. A failure cancels r.ctx.
func (r *run) sendChunks() {
	if err := r.repeatRequests(); err != nil {
		r.cancel(err)
		return
	}
	builder := newRequestBuilder(r.format, r.config)
	var order sendOrder
	var requests sync.WaitGroup
	defer requests.Wait()
	for c := range r.chunks {
		built, err := builder.buildRequest(c)
		if err == nil {
			r.UnacknowledgedEvents.Add(int64(len(built.times)))
			err = r.limiter.acquireSlot(r.ctx)
		}
		if err != nil {
			r.cancel(err)
			return
		}
		request := &built.savedRequest
		request.Key, request.FirstAttempt, request.Body = rand.Text(), time.Now().UTC(), r.compressor.EncodeAll(request.Body, nil)
		if settings := r.config.Reading.TimeSettings; settings != (eventtime.Settings{}) {
			request.Parameters = url.Values{
				api.TimeFieldParameter: {settings.FieldName}, api.TimeZoneParameter: {settings.Zone.String()}, api.DateOrderParameter: {string(settings.DateOrder)},
			}
		}
		if err := r.checkpoint.addRecord(checkpointRecord{Sent: &c.sent, Request: request}); err != nil {
			r.limiter.releaseSlot(0)
			r.cancel(err)
			return
		}
		turn := order.addRequest(built.times)
		requests.Go(func() { r.sendInOrder(turn, built) })
	}
	if lines := builder.textLines; lines.count > 0 && (!r.format.IsText() || r.config.Format == eventreader.FormatAuto && builder.hasObjects) {
		subject := fmt.Sprintf("%d lines are not valid JSON events, and are stored as raw messages (first at ", lines.count)
		if lines.count == 1 {
			subject = "1 line is not a valid JSON event, and is stored as a raw message ("
		}
		r.config.Warn(fmt.Sprintf("%s: %s%s)", r.input.Label, subject, lines.firstCause))
	}
}

func (r *run) repeatRequests() error {
	requests := slices.Clone(r.checkpoint.unacknowledged)
	for _, request := range requests {
		if _, err := r.sendRequest(request, request.FirstAttempt); err != nil {
			return fmt.Errorf("repeat the unacknowledged request %s of %s: %w", request.Key, r.checkpoint.path, err)
		}
	}
	if len(requests) > 0 {
		r.config.Warn(fmt.Sprintf("%s: repeated the requests for which an earlier run got no acknowledgement (%d)", r.input.Label, len(requests)))
	}
	return nil
}

func (r *run) sendInOrder(turn *sendTurn, built request) {
	var duration time.Duration
	defer func() { r.limiter.releaseSlot(duration) }()
	var reply api.IngestResponse
	err := turn.runInOrder(r.ctx, func() (err error) {
		defer func(start time.Time) { duration = time.Since(start) }(time.Now())
		reply, err = r.sendRequest(&built.savedRequest, time.Time{})
		return err
	})
	if err != nil {
		r.cancel(err)
		return
	}
	storedCount := len(built.times) - reply.Dropped
	if reply.Dropped > 0 { // Only the gateway knows which events remain, and it does not tell an OTLP sender.
		built.untimedCount = min(built.untimedCount, storedCount)
		if !built.IsOTLP {
			built.untimedCount = min(built.untimedCount, reply.Untimed)
		}
	}
	r.StoredEvents.Add(int64(storedCount))
	r.DroppedEvents.Add(int64(reply.Dropped))
	r.UntimedEvents.Add(int64(max(built.untimedCount, reply.Untimed))) // A cluster of an earlier version reads fewer times.
	r.GuessedTimeEvents.Add(int64(min(built.guessedCount, storedCount)))
	r.UnacknowledgedEvents.Add(-int64(len(built.times)))
}

// sendRequest returns once request is acknowledged, and the checkpoint has recorded that. firstAttempt is zero unless an earlier run
// may have sent it. It lets the cluster recognize a repeat after its deduplication window.
func (r *run) sendRequest(request *savedRequest, firstAttempt time.Time) (reply api.IngestResponse, err error) {
	table, err := tenant.ParseTable(request.Table)
	if err != nil {
		return reply, err
	}
	err = r.retryRequest(r.ctx, func() (err error) {
		reply, err = r.client.Ingest(r.ctx, client.IngestRequest{
			Table: table, Body: request.Body, ContentType: request.ContentType, ContentEncoding: "zstd", Parameters: request.Parameters,
			IdempotencyKey: request.Key, IsOTLP: request.IsOTLP, OTLPTable: request.OTLPTable, FirstAttempt: firstAttempt,
		})
		firstAttempt = request.FirstAttempt
		return err
	})
	if err != nil {
		return reply, cmp.Or(context.Cause(r.ctx), err)
	}
	return reply, r.checkpoint.addRecord(checkpointRecord{Acknowledged: request.Key})
}

// retryRequest outlasts any throttle, and other failures for Config.RetryTimeout. If no server has ever replied to this command
// with this checkpoint directory, the URL is probably wrong, so it gets only the client's own retries.
func (u *Uploader) retryRequest(ctx context.Context, sendRequest func() error) error {
	for failingSince := time.Now(); ; {
		err := sendRequest()
		if client.GetStatus(err) == http.StatusTooManyRequests {
			failingSince = time.Now()
		} else if err == nil || !client.IsRetryable(err) || !u.client.HasReceivedReply() && !u.hasSeenTenant() || time.Since(failingSince) > u.config.RetryTimeout {
			return err
		}
		if !retry.Sleep(ctx, time.Second) {
			return err
		}
	}
}
