package dedupclient

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// A charge is logged as a claim, so that it is replicated, moved and expired like the claims that it counts. The format is specified
// in docs/formats/claim.md.
const (
	// ChargeShard has all charges.
	ChargeShard     = 0
	chargePartition = math.MaxUint32 - 1
)

// ClaimKind is what a claim identifies. Each kind has a budget of its own.
type ClaimKind uint8

// The kinds of claims.
const (
	KindRequest ClaimKind = iota
	KindEventID
	KindContentKey
	KindCount
)

// ClaimCounts has a number of claims for each [ClaimKind].
type ClaimCounts [KindCount]int64

// Charge says that a gateway has acknowledged requests of one tenant for which writers will make ClaimCount claims.
type Charge struct {
	// Incarnation identifies the tenant.
	Incarnation uint64
	Kind        ClaimKind
	ClaimCount  uint32
}

// ChargeRequest holds charges that count once however often they are sent.
type ChargeRequest struct {
	Charges []byte // from EncodeClaims
}

// ChargeResponse has the sums of the unexpired charges by incarnation, including every charge that was logged before the call.
type ChargeResponse struct {
	Totals map[uint64]ClaimCounts
}

// ChargeProcedure appends charges to the log of [ChargeShard].
var ChargeProcedure = rpc.Procedure[ChargeRequest, ChargeResponse]("deduplicator/Charge")

// NewClaim returns the logged form of c, with a random ID.
func (c Charge) NewClaim() Claim {
	claim := Claim{Location: Location{Partition: chargePartition, Offset: c.Incarnation}}
	binary.LittleEndian.PutUint32(claim.RequestID[4:], c.ClaimCount)
	binary.LittleEndian.PutUint64(claim.RequestID[8:], rand.Uint64())
	claim.RequestID[15] = byte(c.Kind)
	return claim
}

// DecodeCharge is the inverse of [Charge.NewClaim]. It returns false for any other claim.
func DecodeCharge(claim *Claim) (Charge, bool) {
	kind := ClaimKind(claim.RequestID[15])
	if claim.Location.Partition != chargePartition || kind >= KindCount {
		return Charge{}, false
	}
	return Charge{Incarnation: claim.Location.Offset, Kind: kind, ClaimCount: binary.LittleEndian.Uint32(claim.RequestID[4:])}, true
}
