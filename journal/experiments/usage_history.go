//go:build ignore

// This program adds days of generated usage of 40,000 tenants to a development cluster, to time its listings (journal/usage.md).
// Every tenant has logs, and every tenth also spans and events. Stop the catalogs with SIGSTOP once it asks, and kill them afterwards.
//
//	go run journal/experiments/usage_history.go DATA_DIR DAY_COUNT
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/metadata/usage"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/bench"
	"github.com/zorvane/zorvane/internal/tools/directload"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func encodeDay(firstHour usage.Hour, encoder *usage.Encoder) {
	rows := make([]usage.Row, 24)
	for index := range 40_000 {
		rank, tables := int64(index*7919%40_000+1), []string{"logs"}
		if index%10 == 0 {
			tables = []string{"events", "logs", "spans"}
		}
		for _, table := range tables {
			eventRate := 5_000_000_000 / rank / 100
			if rank <= 4000 {
				eventRate *= 100
			}
			for hour := range rows {
				events := eventRate/2 + rand.Int64N(eventRate)
				rows[hour] = usage.Row{Hour: firstHour + int64(hour), Counts: usage.Counts{Events: events, IngestedBytes: 425 * events, StoredBytes: 21 * (720*eventRate + events)}}
				if rank <= 2000 {
					rows[hour].Queries, rows[hour].ReadBytes, rows[hour].CPUMicroseconds = 2880, 9*events, rand.Int64N(3e7)
				}
			}
			encoder.AddSeries(usage.Series{Key: usage.Key{Tenant: tenant.Ref{ID: fmt.Sprintf("tenant-%05d", index), Incarnation: uint64(index + 1)}, Table: table}, Rows: rows})
		}
	}
}

func main() {
	ctx, target, dayCount := context.Background(), requireValue(bench.LoadTarget(os.Args[1])), requireValue(strconv.ParseInt(os.Args[2], 10, 64))
	credentials, flags := requireValue(rpc.NewCredentials(target.Secret)), objstore.Flags{Endpoints: target.ObjectEndpoints}
	flags.Bucket, flags.Region, flags.Copies = "zorvane", "us-east-1", 1
	objects := requireValue(flags.Open(credentials))
	loader := requireValue(directload.NewLoader(ctx, requireValue(metastore.NewClient(target.MetastoreURLs, credentials.ClientTLSConfig(), slog.Default()))))
	var packs []*packmeta.Pack
	var objectBytes, entryBytes int
	for day := range dayCount {
		var encoder usage.Encoder
		firstHour := (usage.GetHour(time.Now())/24 - dayCount + day) * 24
		encodeDay(firstHour, &encoder)
		pack := encoder.BuildPack(packmeta.Usage{Sequence: uint64(day + 1), Hour: firstHour + 23})
		pack.Object = loader.NewObjectName()
		pack.Locations = requireValue(objects.Put(ctx, pack.Object, encoder.Data))
		packs, objectBytes, entryBytes = append(packs, pack), objectBytes+len(encoder.Data), entryBytes+len(packmeta.EncodePack(pack))
	}
	fmt.Printf("uploaded %d bytes, with entries of %d bytes; stop the catalogs\n", objectBytes, entryBytes)
	for index := range packs {
		if err := loader.AddEntries(ctx, packs[index:index+1]); err != nil {
			log.Fatal(err)
		}
	}
	loader.Resign()
}
