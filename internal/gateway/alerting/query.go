package alerting

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/routing"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// maxResultBytes bounds the JSON of one result.
	maxResultBytes = 4 << 20
	// relayTimeout exceeds a coordinator's wait for ingest.
	relayTimeout = 30 * time.Second
)

var relayQuery = rpc.Procedure[queryclient.Request, queryclient.Response]("gateway/RelayAlertQuery")

// openResultMemory is OpenReplyMemory with the limit on a rule's result.
func (e *Evaluator) openResultMemory(owner *tenant.Tenant) (reserve func(byteCount int) error, release func()) {
	reserveReply, release := e.OpenReplyMemory(owner)
	return func(byteCount int) error {
		if byteCount > maxResultBytes {
			return apierror.New(apierror.Invalid, rpc.CodeResultTooLarge, "the result has %d bytes, and that of a rule may have %d: group by fewer values, or add a LIMIT", byteCount, maxResultBytes)
		}
		return reserveReply(byteCount)
	}, release
}

// runQuery is Query, through another gateway if this one reaches none of the tenant's workers. A client would try another
// gateway too, but a tenant's rules have only this one.
func (e *Evaluator) runQuery(ctx context.Context, request *queryclient.Request) (*queryclient.Response, error) {
	response, err := e.Query(ctx, request)
	if !apierror.HasCode(err, rpc.CodeUnreachable) && !apierror.HasCode(err, routing.CodeNoWorker) {
		return response, err
	}
	peers := slices.DeleteFunc(e.Views.GetView().ListNodes(clusterview.GatewayRole), func(peer clusterview.Node) bool { return !peer.IsLive || peer.Name == e.node.Name })
	if len(peers) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	response, relayErr := relayQuery.CallWithReservation(ctx, e.node.RPC, peers[rand.N(len(peers))].URL, request, request.ReserveResponse)
	if relayErr != nil && ctx.Err() != nil {
		return nil, err
	}
	return response, relayErr
}

// runScheduledQuery is runQuery for a rule's evaluation, which goes before the tenant's other queries. A test run does not.
func (e *Evaluator) runScheduledQuery(ctx context.Context, request *queryclient.Request) (*queryclient.Response, error) {
	request.IsAlert = true
	return e.runQuery(ctx, request)
}

func (e *Evaluator) serveRelayedQuery(ctx context.Context, request *queryclient.Request) (*queryclient.Response, error) {
	reserve, release := e.openResultMemory(&request.Tenant)
	defer release()
	request.ReserveResponse = reserve
	return e.Query(ctx, request)
}
