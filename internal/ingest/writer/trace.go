package writer

import (
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/failpoint"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// traceFailpoint makes a test build record its claims and commits, from which the fault suite explains a violation.
const traceFailpoint = "writer/trace"

// traceClaims records each copy with its winner. The time of its first event links it to the client's request.
func traceClaims(records []record, winners []dedupclient.Location) {
	if !failpoint.IsSet(traceFailpoint) {
		return
	}
	var decoded batch.Record
	for _, r := range records {
		if r.err != nil {
			continue
		}
		if decoded.Decode(r.payload) == nil && r.RowCount > 0 {
			failpoint.Trace("claims", "%s %s %d copy %d/%d winner %d/%d id %x at %s", r.Tenant.ID, r.Table, decoded.Batch.Times[0],
				r.location.Partition, r.location.Offset, winners[0].Partition, winners[0].Offset, r.RequestID, formatTraceTime())
		}
		winners = winners[1:]
	}
}

// traceCommit records each queue range of a commit. A writer that crashes during the commit records nothing.
func traceCommit(commit metastore.Commit) {
	if !failpoint.IsSet(traceFailpoint) {
		return
	}
	object := "none"
	if commit.Pack != nil {
		object = commit.Pack.Object
	}
	for _, advance := range commit.Advances {
		failpoint.Trace("commits", "%d/%d to %d epoch %d pack %s at %s",
			advance.Partition, advance.Previous.Offset, advance.Next.Offset, advance.OwnerEpoch, object, formatTraceTime())
	}
}

func formatTraceTime() string { return time.Now().UTC().Format(time.RFC3339Nano) }
