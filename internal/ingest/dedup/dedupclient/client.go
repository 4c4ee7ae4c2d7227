package dedupclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const (
	hedgeDelay  = 250 * time.Millisecond
	callTimeout = 5 * time.Second
)

// Claimer decides which copy of each request is stored. [Client] implements it.
type Claimer interface {
	Claim(ctx context.Context, claims []Claim) ([]Location, error)
}

// Client makes claims. It is safe for concurrent use.
type Client struct {
	rpc       *rpc.Client
	views     clusterview.ViewSource
	store     metastore.PartitionStore
	procedure rpc.Procedure[ClaimRequest, ClaimResponse]
}

// NewClient returns a client that finds the deduplicators in views, and confirms their answers in store.
func NewClient(client *rpc.Client, views clusterview.ViewSource, store metastore.PartitionStore) *Client {
	return &Client{rpc: client, views: views, store: store, procedure: ClaimProcedure}
}

// NewLookupClient is NewClient for a client that logs no claim. So a claim that it returns as its own winner has won nothing.
func NewLookupClient(client *rpc.Client, views clusterview.ViewSource, store metastore.PartitionStore) *Client {
	return &Client{rpc: client, views: views, store: store, procedure: LookupProcedure}
}

// Claim logs claims, and returns the location in the oldest claim of each one's request. That copy may be lost: see [Resolver].
func (c *Client) Claim(ctx context.Context, claims []Claim) ([]Location, error) {
	view := c.views.GetView()
	shardCount := CountShards(view)
	if shardCount == 0 {
		return nil, errors.New("the claim shards do not exist yet")
	}
	indexesByShard := make([][]int, shardCount)
	for index, claim := range claims {
		number := getShardIndex(claim.RequestID, shardCount)
		indexesByShard[number] = append(indexesByShard[number], index)
	}
	locations := make([]Location, len(claims))
	// A round makes one call to each shard that has claims left.
	for slices.ContainsFunc(indexesByShard, func(indexes []int) bool { return len(indexes) > 0 }) {
		var group errgroup.Group
		prefixes := make([]metastore.ClaimLogPrefix, 0, shardCount)
		for number, remaining := range indexesByShard {
			indexes := remaining[:min(len(remaining), maxClaimsPerCall)]
			if len(indexes) == 0 {
				continue
			}
			indexesByShard[number], prefixes = remaining[len(indexes):], append(prefixes, metastore.ClaimLogPrefix{})
			prefix := &prefixes[len(prefixes)-1]
			group.Go(func() (err error) {
				if *prefix, err = c.claimInShard(ctx, view, number, claims, indexes, locations); err != nil {
					return fmt.Errorf("claim in shard %d: %w", number, err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		if err := c.store.ConfirmClaims(ctx, prefixes); err != nil {
			return nil, fmt.Errorf("confirm the claims: %w", err)
		}
	}
	return locations, nil
}

// claimInShard sets locations[i] to the winner of claims[i] for each i in indexes, and returns the prefix that decided them.
func (c *Client) claimInShard(ctx context.Context, view *clusterview.View, number int, claims []Claim, indexes []int, locations []Location) (metastore.ClaimLogPrefix, error) {
	selected := make([]Claim, len(indexes))
	for i, index := range indexes {
		selected[i] = claims[index]
	}
	response, err := c.callReplicas(ctx, SelectReplicas(view, number), &ClaimRequest{Shard: number, Claims: EncodeClaims(selected)})
	if err != nil {
		return metastore.ClaimLogPrefix{}, err
	}
	winners, err := DecodeClaims(selected[:0], response.Winners)
	for i, winner := range winners {
		locations[indexes[i]] = winner.Location
	}
	return response.Prefix, err
}

// callReplicas returns the first answer. It calls the next replica when one fails or is slow.
func (c *Client) callReplicas(ctx context.Context, replicas []clusterview.Node, request *ClaimRequest) (*ClaimResponse, error) {
	if len(replicas) == 0 {
		return nil, errors.New("no deduplicator is available")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, index, failures := retry.CallHedged(ctx, replicas, hedgeDelay, func(ctx context.Context, replica clusterview.Node) (*ClaimResponse, error) {
		response, err := c.procedure.Call(ctx, c.rpc, replica.URL, request)
		if err == nil && len(response.Winners) != len(request.Claims) {
			return nil, fmt.Errorf("%s has returned %d bytes of winners: expected %d", replica.Name, len(response.Winners), len(request.Claims))
		}
		return response, err
	})
	if index < 0 {
		return nil, fmt.Errorf("all %d replicas failed: %w", len(replicas), errors.Join(failures...))
	}
	return response, nil
}
