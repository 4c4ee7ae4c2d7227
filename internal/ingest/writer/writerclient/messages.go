// Package writerclient holds the messages and the procedure of the writer.
package writerclient

import (
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// CountDuplicates asks a writer how many copies it has suppressed since it started.
var CountDuplicates = rpc.Procedure[DuplicatesRequest, DuplicatesResponse]("writer/CountDuplicates")

// CheckLinks succeeds if a writer reaches the leaders of the data partitions with the given IDs, and a deduplicator of every shard.
var CheckLinks = rpc.Procedure[[]uint32, struct{}]("writer/CheckLinks")

// DuplicatesRequest selects the tenant with Incarnation, or all tenants if it is 0.
type DuplicatesRequest struct {
	Incarnation uint64
}

// DuplicatesResponse holds counts by incarnation.
type DuplicatesResponse struct {
	Counts map[uint64]DuplicateCount
}

// DuplicateCount counts suppressed copies of whole requests, and of single events in other requests.
type DuplicateCount struct {
	Requests, Events int64
}

// Role is the role name of a writer node.
const Role = "writer"
