// Package dedup decides which copy of a request is stored.
//
// Claims are sharded by request ID. Each shard is a log in the queue, and the
// winner of a request is its oldest unexpired claim in that log. A deduplicator
// is only an index over the log, so any number of them can serve a shard.
// The controller expires claims by trimming the log.
package dedup

import (
	"encoding/binary"
	"fmt"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/rpc"
	"github.com/zorvane/zorvane/internal/shuffleshard"
)

// Role is the role name of a deduplicator node.
const Role = "deduplicator"

// The format is specified in docs/formats/claim.md.
const (
	formatVersion = 1
	claimSize     = 28
)

const (
	replicaCount     = 2
	maxClaimsPerCall = 32 << 10
)

// Location is the place of one copy of a request in the queue.
type Location struct {
	Partition uint32
	Offset    uint64
}

// Claim asks that a request be stored from one location.
type Claim struct {
	RequestID [16]byte
	Location  Location
}

type claimRequest struct {
	Shard  int
	Claims []byte // from encodeClaims
}

type claimResponse struct {
	Winners []byte // from encodeClaims, in the order of the request
}

var claimProcedure = rpc.Procedure[claimRequest, claimResponse]("deduplicator/Claim")

func encodeClaims(claims []Claim) []byte {
	data := append(make([]byte, 0, 1+claimSize*len(claims)), formatVersion)
	for _, claim := range claims {
		data = append(data, claim.RequestID[:]...)
		data = binary.LittleEndian.AppendUint32(data, claim.Location.Partition)
		data = binary.LittleEndian.AppendUint64(data, claim.Location.Offset)
	}
	return data
}

// decodeClaims appends the claims in data to claims.
func decodeClaims(claims []Claim, data []byte) ([]Claim, error) {
	if len(data)%claimSize != 1 || data[0] != formatVersion {
		return nil, fmt.Errorf("claim record of %d bytes: expected version %d and whole claims of %d bytes", len(data), formatVersion, claimSize)
	}
	for data = data[1:]; len(data) > 0; data = data[claimSize:] {
		claims = append(claims, Claim{
			RequestID: [16]byte(data),
			Location:  Location{Partition: binary.LittleEndian.Uint32(data[16:]), Offset: binary.LittleEndian.Uint64(data[20:])},
		})
	}
	return claims, nil
}

// countShards returns the number of claim shards, or 0 before bootstrap. The
// controller creates all shards in one transaction and never changes their number.
func countShards(view *metastore.View) int {
	count := 0
	for _, partition := range view.Partitions {
		if partition.Kind == metastore.PartitionClaims {
			count = max(count, partition.ClaimShard+1)
		}
	}
	return count
}

func getShardIndex(requestID [16]byte, shardCount int) int {
	return int(binary.LittleEndian.Uint32(requestID[:]) % uint32(shardCount))
}

// selectReplicas returns the deduplicators that keep a shard loaded, the preferred one first.
func selectReplicas(view *metastore.View, shardIndex int) []metastore.Node {
	var available []metastore.Node
	for _, n := range view.ListNodes(Role) {
		if n.IsAvailable() {
			available = append(available, n)
		}
	}
	return shuffleshard.Select(fmt.Sprint("claims/", shardIndex), available, func(n metastore.Node) string { return n.Name }, replicaCount)
}
