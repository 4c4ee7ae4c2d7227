package ingestapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/gateway/rules"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestSlowRulesYieldTheLargeDecodeSlot(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	a := &API{Resources: Resources{DecodeMemory: semaphore.NewWeighted(minRequestMemoryMiB << 20), Overload: newIngestLimiter(1, 1<<30), Memory: body.NewBudget(1 << 30)}}
	format, err := nativeProtocol{}.parseHeaders(httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/ingest/logs", nil))
	require.NoError(t, err)
	slots := fairqueue.NewScheduler(1)
	request := &ingestRequest{state: &tenantState{}, tenantSettings: &tenantSettings{owner: &tenant.Tenant{ID: "heavy"}, largeDecodeJob: slots.NewJob("heavy", 1)}}
	// Each match of the first alternative follows a scan of the whole rest for the second.
	request.rules, err = rules.Compile(rules.Definition{RuleList: api.RuleList{Rules: []api.Rule{{Action: api.RuleRedact, Pattern: "a.*b|a"}}}}, search.Version2)
	require.NoError(t, err)
	request.format.decode = func(decoded []byte, options protocol.Options) (*protocol.Result, error) {
		if options.Yield != nil { // The request has the slot.
			go func() {
				if slot, err := slots.NewJob("quiet", 1).Acquire(t.Context()); assert.NoError(t, err) {
					cancel()
					slot.Release()
				}
			}()
			for slots.CountWaiters() == 0 {
				runtime.Gosched()
			}
		}
		return format.decode(decoded, options)
	}
	wire := []byte(`{"message":"` + strings.Repeat("a", 1<<20) + `"}`)
	require.NoError(t, a.admitBody(ctx, request, wire))
	_, err = a.buildRecord(ctx, request, wire)
	require.ErrorIs(t, err, context.Canceled, "the other tenant must get the slot before the rules reach their limit")
}
