package dedup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/metastore"
	"github.com/zorvane/zorvane/internal/rpc"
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
	rpc   *rpc.Client
	views metastore.ViewSource
}

// NewClient returns a client that finds the deduplicators in views.
func NewClient(client *rpc.Client, views metastore.ViewSource) *Client {
	return &Client{rpc: client, views: views}
}

// Claim returns the winning location of each claim's request. A call can be
// repeated, by any writer, and gives the same winners until the claims expire.
func (c *Client) Claim(ctx context.Context, claims []Claim) ([]Location, error) {
	view := c.views.GetView()
	shardCount := countShards(view)
	if shardCount == 0 {
		return nil, errors.New("the claim shards do not exist yet")
	}
	indexesByShard := make([][]int, shardCount)
	for index, claim := range claims {
		number := getShardIndex(claim.RequestID, shardCount)
		indexesByShard[number] = append(indexesByShard[number], index)
	}
	locations := make([]Location, len(claims))
	var group errgroup.Group
	for number, shardIndexes := range indexesByShard {
		for indexes := range slices.Chunk(shardIndexes, maxClaimsPerCall) {
			group.Go(func() error {
				selected := make([]Claim, len(indexes))
				for i, index := range indexes {
					selected[i] = claims[index]
				}
				winners, err := c.callReplicas(ctx, selectReplicas(view, number), &claimRequest{Shard: number, Claims: encodeClaims(selected)})
				if err != nil {
					return fmt.Errorf("claim in shard %d: %w", number, err)
				}
				for i, index := range indexes {
					locations[index] = winners[i].Location
				}
				return nil
			})
		}
	}
	return locations, group.Wait()
}

// callReplicas returns the first answer. It calls the next replica when one fails or is slow.
func (c *Client) callReplicas(ctx context.Context, replicas []metastore.Node, request *claimRequest) ([]Claim, error) {
	if len(replicas) == 0 {
		return nil, errors.New("no deduplicator is available")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	type outcome struct {
		response *claimResponse
		err      error
	}
	outcomes := make(chan outcome, len(replicas))
	var failures []error
	for startedCount := 0; len(failures) < len(replicas); {
		if startedCount < len(replicas) {
			url := replicas[startedCount].URL
			startedCount++
			go func() {
				response, err := claimProcedure.Call(ctx, c.rpc, url, request)
				outcomes <- outcome{response, err}
			}()
		}
		select {
		case <-time.After(hedgeDelay):
		case result := <-outcomes:
			if result.err == nil && len(result.response.Winners) == len(request.Claims) {
				return decodeClaims(nil, result.response.Winners)
			}
			failures = append(failures, result.err)
		}
	}
	return nil, fmt.Errorf("all %d replicas failed: %w", len(replicas), errors.Join(failures...))
}
