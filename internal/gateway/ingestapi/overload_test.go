package ingestapi

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/zorvane/zorvane/internal/gateway/body"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/platform/fairqueue"
	"github.com/zorvane/zorvane/internal/platform/overload"
	"github.com/zorvane/zorvane/internal/tenant"
)

func TestLargeDecodePausesWhileAnotherTenantWaitsForASlot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const holdTime = 100 * time.Millisecond
		a := &API{Resources: Resources{DecodeMemory: semaphore.NewWeighted(minRequestMemoryMiB << 20), Overload: newIngestLimiter(1, 1<<30), Memory: body.NewBudget(1 << 30)}}
		format, err := nativeProtocol{}.parseHeaders(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/ingest/logs", nil))
		require.NoError(t, err)
		request := &ingestRequest{state: &tenantState{}, tenantSettings: &tenantSettings{
			owner: &tenant.Tenant{ID: "heavy"}, largeDecodeJob: fairqueue.NewScheduler(1).NewJob("heavy", 1),
		}}
		request.memory = a.Memory.NewReservation(&request.state.memoryBytes)
		request.format.decode = func(decoded []byte, options protocol.Options) (*protocol.Result, error) {
			for range 2 { // One request takes the slot, and the other waits for holdTime.
				go func() {
					quiet := &overload.Request{Tenant: "quiet", Cost: 1}
					assert.NoError(t, a.Overload.Acquire(t.Context(), quiet))
					time.Sleep(holdTime)
					a.Overload.Release(quiet, 1)
				}()
			}
			synctest.Wait()
			result, err := format.decode(decoded, options)
			require.NoError(t, err)
			result.Release()
			return nil, io.EOF // The record is not needed.
		}
		event := append([]byte(`{"message":"hello"}`), bytes.Repeat([]byte("\n"), 1<<16)...)
		wire, start := bytes.Repeat(event, CreditBytes>>16), time.Now()
		require.NoError(t, a.admitBody(t.Context(), request, wire))
		_, err = a.buildRecord(t.Context(), request, wire)
		require.ErrorIs(t, err, io.EOF)
		assert.Equal(t, holdTime, time.Since(start))
		time.Sleep(3 * holdTime)
	})
}
