// Package dedupclient holds the messages and the client of the deduplicator, and the record format of the claim log.
package dedupclient

import (
	"encoding/binary"
	"fmt"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/platform/shuffleshard"
)

// Role is the role name of a deduplicator node.
const Role = "deduplicator"

// The format is specified in docs/formats/claim.md.
const (
	formatVersion = 1
	ClaimSize     = 28
)

const (
	replicaCount     = 2
	maxClaimsPerCall = 32 << 10
)

// Location is the position of one copy of a request in the queue.
type Location struct {
	Partition uint32
	Offset    uint64
}

// Claim asks that a request be stored from one location.
type Claim struct {
	RequestID [16]byte
	Location  Location
}

// ClaimRequest holds claims that all belong to Shard.
type ClaimRequest struct {
	Shard  int
	Claims []byte // from EncodeClaims
}

// ClaimResponse holds the winning claim for each request ID.
type ClaimResponse struct {
	Winners []byte // from EncodeClaims, in the order of the request
	Prefix  metastore.ClaimLogPrefix
}

// ClaimProcedure appends claims to the log of a shard and returns the winners.
var ClaimProcedure = rpc.Procedure[ClaimRequest, ClaimResponse]("deduplicator/Claim")

// LookupProcedure returns the winners that [ClaimProcedure] would, but appends nothing. A claim without a winner is returned unchanged.
var LookupProcedure = rpc.Procedure[ClaimRequest, ClaimResponse]("deduplicator/LookUpClaims")

// EncodeClaims returns the claim record of claims.
func EncodeClaims(claims []Claim) []byte {
	data := append(make([]byte, 0, 1+ClaimSize*len(claims)), formatVersion)
	for _, claim := range claims {
		data = append(data, claim.RequestID[:]...)
		data = binary.LittleEndian.AppendUint32(data, claim.Location.Partition)
		data = binary.LittleEndian.AppendUint64(data, claim.Location.Offset)
	}
	return data
}

// DecodeClaims appends the claims in data to claims.
func DecodeClaims(claims []Claim, data []byte) ([]Claim, error) {
	if len(data)%ClaimSize != 1 || data[0] != formatVersion {
		return nil, fmt.Errorf("claim record of %d bytes: expected version %d and whole claims of %d bytes", len(data), formatVersion, ClaimSize)
	}
	for data = data[1:]; len(data) > 0; data = data[ClaimSize:] {
		claims = append(claims, Claim{
			RequestID: [16]byte(data),
			Location:  Location{Partition: binary.LittleEndian.Uint32(data[16:]), Offset: binary.LittleEndian.Uint64(data[20:])},
		})
	}
	return claims, nil
}

// CountShards returns the number of claim shards, or 0 before bootstrap. The
// controller creates all shards in one transaction and never changes their number.
func CountShards(view *clusterview.View) int {
	count := 0
	for _, partition := range view.Partitions {
		if partition.Kind == clusterview.PartitionClaims {
			count = max(count, partition.ClaimShard+1)
		}
	}
	return count
}

// getShardIndex returns the shard that holds the claims of requestID.
func getShardIndex(requestID [16]byte, shardCount int) int {
	return int(binary.LittleEndian.Uint32(requestID[:]) % uint32(shardCount))
}

// SelectReplicas returns the deduplicators that keep a shard loaded, in different zones and the preferred one first.
func SelectReplicas(view *clusterview.View, shardIndex int) []clusterview.Node {
	var available []clusterview.Node
	for _, n := range view.ListNodes(Role) {
		if n.IsAvailable() {
			available = append(available, n)
		}
	}
	return shuffleshard.SelectAcrossZones(fmt.Sprint("claims/", shardIndex), available, clusterview.Node.GetNameAndZone, replicaCount)
}
