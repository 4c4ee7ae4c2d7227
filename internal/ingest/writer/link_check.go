package writer

import (
	"context"
	"encoding/binary"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

// maxConcurrentLinkChecks bounds the calls to the queue of one check.
const maxConcurrentLinkChecks = 64

// ServeLinkChecks answers [writerclient.CheckLinks]. lookups must log no claim. A writer without the object store or the metastore
// is unavailable anyway, so those are not checked.
func ServeLinkChecks(mux *http.ServeMux, client queue.Client, lookups dedupclient.Claimer, views clusterview.ViewSource) {
	writerclient.CheckLinks.Handle(mux, func(ctx context.Context, partitions *[]uint32) (*struct{}, error) {
		claims := make([]dedupclient.Claim, dedupclient.CountShards(views.GetView()))
		for shard := range claims {
			binary.LittleEndian.PutUint32(claims[shard].RequestID[:], uint32(shard))
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentLinkChecks)
		group.Go(func() error {
			_, err := lookups.Claim(ctx, claims)
			return err
		})
		for _, partition := range *partitions {
			group.Go(func() error {
				_, err := client.Status(ctx, partition)
				return err
			})
		}
		return &struct{}{}, group.Wait()
	})
}
