package dedupclient

import (
	"context"
	"crypto/sha256"
)

// Claim returns the winning location of each claim's request. A call can be repeated, by any writer, and gives the same
// winners until the claims expire.
//
// A winner that was lost before its commit would suppress every retry. So the copies then compete again, under an ID that is
// derived from the lost claim and is the same for all of them.
func (c *Client) Claim(ctx context.Context, claims []Claim) ([]Location, error) {
	winners, err := c.findOldestClaims(ctx, claims)
	view := c.views.GetView()
	if err != nil || len(view.Losses) == 0 {
		return winners, err
	}
	var indexes []int
	var repeated []Claim
	for index, winner := range winners {
		if claim := claims[index]; winner != claim.Location && view.IsRecordLost(winner.Partition, winner.Offset) {
			hash := sha256.Sum256(claim.RequestID[:])
			indexes, repeated = append(indexes, index), append(repeated, Claim{RequestID: [16]byte(hash[:]), Location: claim.Location})
		}
	}
	if len(repeated) == 0 {
		return winners, nil
	}
	successors, err := c.Claim(ctx, repeated)
	if err != nil {
		return nil, err
	}
	for position, index := range indexes {
		winners[index] = successors[position]
	}
	return winners, nil
}
