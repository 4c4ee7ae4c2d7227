package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const claimsPerCall = 100_000

type loadClaimsCommand struct {
	clusterFlags
	Seed  uint8 `help:"Selects the sequence of request IDs."`
	Count int   `required:"" help:"Number of claims."`
	Check int   `placeholder:"N" help:"Claim every Nth ID of an earlier run from another location, and fail if one of these claims wins."`
}

func (c *loadClaimsCommand) Run(ctx context.Context) error {
	credentials, store, err := c.connect()
	if err != nil {
		return err
	}
	defer store.Close()
	client := dedupclient.NewClient(rpc.NewClient(credentials), store.WatchView(""), store.PartitionStore)
	random, start := rand.NewChaCha8([32]byte{c.Seed}), time.Now()
	claims := make([]dedupclient.Claim, 0, claimsPerCall)
	for index := range c.Count {
		// No partition has the ID 0, so these locations name no real record.
		claim := dedupclient.Claim{Location: dedupclient.Location{Offset: uint64(index)}}
		_, _ = random.Read(claim.RequestID[:]) // It cannot fail.
		if c.Check == 0 {
			claims = append(claims, claim)
		} else if index%c.Check == 0 {
			claim.Location.Partition = 1
			claims = append(claims, claim)
		}
		if len(claims) == claimsPerCall || index == c.Count-1 {
			if err := sendClaims(ctx, client, claims); err != nil {
				return err
			}
			claims = claims[:0]
		}
	}
	fmt.Printf("every winner is the first claim (%.1f s)\n", time.Since(start).Seconds())
	return nil
}

// sendClaims retries until the deduplicators answer, and requires that each winner is in partition 0.
func sendClaims(ctx context.Context, client *dedupclient.Client, claims []dedupclient.Claim) error {
	for backoff := (retry.Backoff{}); backoff.Wait(ctx); {
		winners, err := client.Claim(ctx, claims)
		if err != nil {
			fmt.Println("retrying:", err)
			continue
		}
		for index, winner := range winners {
			if expected := (dedupclient.Location{Offset: claims[index].Location.Offset}); winner != expected {
				return fmt.Errorf("request %x has the winner %+v: expected %+v", claims[index].RequestID, winner, expected)
			}
		}
		return nil
	}
	return ctx.Err()
}
