package queryclient

import (
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Request is one query.
type Request struct {
	// ID is set by Client, and stays the same when the query moves to another coordinator.
	ID string
	// Credential is nil for a query that no tenant sent, such as the readiness check.
	Credential *Credential
	// Tenant carries the limits as the gateway sees them, so a coordinator can serve a tenant that its view lacks.
	Tenant tenant.Tenant
	// AllowedTables is empty unless the query may read only these tables. A query of any other fails with 403.
	AllowedTables tenant.TableSet `cbor:",omitempty"`
	Query         plan.Request
	AllowStale    bool
	MinSnapshot   int64
	NoCache       bool
	NoReadCache   bool
	// WaitForIngest requires a snapshot with every event that was acknowledged before the query.
	WaitForIngest bool
	// IsPaired reports that the caller sends a second query at the same time, which can share the read of the snapshot.
	IsPaired bool
	// AcceptsRedirect lets a worker that is not the first of the tenant's shard return routing.ErrRedirected. Client sets it.
	AcceptsRedirect bool `cbor:",omitempty"`
	// IsRepeat marks an attempt that follows one that another coordinator may bill, so it is not billed. Client sets it.
	IsRepeat bool `cbor:",omitempty"`
	// IsProbe marks a query that the cluster makes for its own purposes, so it is not billed.
	IsProbe bool `cbor:",omitempty"`
	// IsAlert marks a scheduled query of an alert rule, which does not wait for the tenant's other queries.
	IsAlert bool `cbor:",omitempty"`
	// AfterSnapshot, if not zero, selects only the events that became visible after that snapshot.
	// UntilSnapshot, if not zero, then excludes those that became visible after it.
	AfterSnapshot, UntilSnapshot int64
	// IsTail marks a poll of a tail, which shares its result with equal ones.
	IsTail bool
	// IsDeletionCount marks the count of a deletion's events. Its statement is not listed, and may have no subquery. With UntilSnapshot,
	// it includes the events that later deletions hide.
	IsDeletionCount bool `cbor:",omitempty"`
	// ChecksStoreOnTimeout makes the coordinator probe the object store once query_timeout has passed. If the store does not
	// answer, the error is an outage instead of CodeTimeout.
	ChecksStoreOnTimeout bool `cbor:",omitempty"`
	// AcceptsPartials asks the coordinator to compute partial results for OnProgress.
	AcceptsPartials bool `cbor:",omitempty"`
	// OnProgress, if not nil, is called periodically while the query runs, with a partial result if there is a new one. It may be
	// called concurrently, and after Client.Query has returned.
	OnProgress func(api.QueryStatus, *PartialResult) `cbor:"-"`
	// MinCoordinatorVersion is the cluster version that the coordinator's release must serve, for a statement that an earlier
	// release accepts with another meaning.
	MinCoordinatorVersion int `cbor:"-"`
	// ReserveResponse, if not nil, lets the sender charge or refuse the memory of a response before Client reads it.
	ReserveResponse func(byteCount int) error `cbor:"-"`
}

// Response is the complete result of a query over one snapshot.
type Response struct {
	// ID is that of the request. Client sets it.
	ID       string `cbor:"-"`
	Times    api.QueryTimes
	Snapshot int64
	IsStale  bool
	// Lag is nil if it is unknown. The snapshot has every event that was acknowledged more than Lag before the request was sent.
	Lag    *time.Duration
	Stats  queryresult.Stats
	Result queryresult.Result
}

// SplitLastField implements rpc.SplitResponse.
func (r Response) SplitLastField() (*Response, [][]byte) {
	parts := r.Result.Rows.AppendCBOR(nil)
	r.Result.Rows = nil
	return &r, parts
}

// RunningRequest selects all queries, or cancels and selects the one with CancelledID.
type RunningRequest struct{ CancelledID string }

// ListRunning returns queries that one coordinator is running.
var ListRunning = rpc.Procedure[RunningRequest, api.RunningQueryList]("query-worker/ListRunning")

// CodeMemoryLimit is the code of a query that exceeded its memory limit.
const CodeMemoryLimit = "query_memory_limit"

// CodeTimeout is the code of a query that exceeded its tenant's query_timeout.
const CodeTimeout = "query_timeout"
