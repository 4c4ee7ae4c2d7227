package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/directload"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const (
	eventsPerHistoryBatch = 8192
	// maxEventDelay is the most, in intervals between events, by which the generator delays an event.
	maxEventDelay = 3
	// These are the settings of a development cluster.
	developmentBucket, developmentRegion, developmentCopyCount = "zorvane", "us-east-1", 2
)

// historyLoader uploads the files of a history, and collects the packs that link them.
type historyLoader struct {
	store   *metastore.Client
	entries *directload.Loader
	objects *objstore.Store
	owners  map[*Tenant]tenant.Ref
	// searchedTenant is nil, or the tenant whose logs get postings. The token indexes of other tables name their files as unread,
	// since postings for every link would be 5% of the size that the links stand for.
	searchedTenant *Tenant

	mutex         sync.Mutex
	packs         []*packmeta.Pack
	packsByStream map[packmeta.Stream][]directload.IndexedPack
}

// loadHistory fills the window of each dashboard at its tenant's rate, and the archive unless that is nil.
func (d *Driver) loadHistory(ctx context.Context, target Target, tenants []*Tenant, a *archive, progress io.Writer) error {
	loader, err := newHistoryLoader(ctx, target)
	if err != nil {
		return err
	}
	defer loader.store.Close()
	windows, rates, load := map[*Tenant]time.Duration{}, map[*Tenant]float64{}, d.NewIngestLoad(tenants)
	for index, share := range load.computeShares() {
		rates[tenants[index]] = share * d.getTotalRate()
	}
	for _, board := range d.listDashboards(tenants, d.config.Dashboards) {
		windows[board.tenant] = max(windows[board.tenant], board.window)
	}
	if a != nil {
		windows[a.tenant], rates[a.tenant], loader.searchedTenant = archiveWindow, a.getRate(), a.tenant
	}
	for t := range windows {
		owner, err := loader.store.GetTenant(ctx, t.ID)
		if err != nil {
			return err
		}
		loader.owners[t] = owner.Ref()
	}
	// The load starts when the history ends, unless its generation takes longer.
	end := time.Now().Add(time.Minute).Truncate(time.Minute)
	if d.config.StartAt != 0 {
		end = time.Unix(d.config.StartAt, 0).Truncate(time.Minute)
	}
	files := planHistory(windows, rates, end, d.config.HistoryEvents)
	fmt.Fprintf(progress, "generating %d files of history\n", len(files))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, file := range files {
		group.Go(func() error {
			return loader.addFile(groupCtx, file, d.config.Seed+uint64(d.config.DriverIndex<<32+index))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var eventCount int64
	for _, pack := range loader.packs {
		eventCount += pack.Segments[0].RowCount
	}
	fmt.Fprintf(progress, "committing %d links with %d events\n", len(loader.packs), eventCount)
	// The loader must be the controller.
	if target.DataDirectory == "" {
		if err := loader.commitHistory(ctx, progress); err != nil {
			return err
		}
		fmt.Fprintln(progress, "the history is committed: once every driver's is, link it on each object store and start the catalogs")
		return nil
	}
	for _, store := range target.Nodes {
		if store.Role == "object-store" {
			if err := directload.LinkObjects(loader.packs, store.Name, filepath.Join(store.DataDir, "objects", developmentBucket)); err != nil {
				return err
			}
		}
	}
	// The supervisor restarts the catalogs, which then load the entries.
	catalogs := target.listNodeNames("catalog")
	if err = target.signalNodes(catalogs, syscall.SIGSTOP); err == nil {
		err = loader.commitHistory(ctx, progress)
	}
	if err := errors.Join(err, target.signalNodes(catalogs, syscall.SIGKILL)); err != nil {
		return err
	}
	// The client retries until a catalog answers.
	_, err = d.admin.WithToken(tenants[0].Key).Query(ctx, api.QueryRequest{SQL: "SELECT count(*) FROM logs"})
	time.Sleep(time.Until(end))
	return err
}

// commitHistory adds the entries of the links, and then their token indexes, which a controller would delete if they came first.
// It waits until the catalogs are stopped, and they must stay so until it returns.
func (l *historyLoader) commitHistory(ctx context.Context, progress io.Writer) error {
	err := l.entries.AddEntries(ctx, l.packs)
	if l.entries.Resign(); err != nil {
		return err
	}
	start := time.Now()
	var indexCount, fileCount, unreadCount, byteCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(adminConcurrency)
	for stream, packs := range l.packsByStream {
		group.Go(func() error {
			slices.SortStableFunc(packs, func(a, b directload.IndexedPack) int {
				return cmp.Compare(a.Segments[0].MinTime, b.Segments[0].MinTime)
			})
			headers, err := directload.StoreIndexes(ctx, l.objects, stream, packs)
			for _, header := range headers {
				indexCount.Add(1)
				fileCount.Add(int64(len(header.Files)))
				unreadCount.Add(int64(len(header.UnreadFiles)))
				byteCount.Add(header.GetSize())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("store the token indexes: %w", err)
	}
	fmt.Fprintf(progress, "stored %d token indexes of %d MB in %.0f s: %d links have postings, and %d are named as unread\n",
		indexCount.Load(), byteCount.Load()/1e6, time.Since(start).Seconds(), fileCount.Load()-unreadCount.Load(), unreadCount.Load())
	return nil
}

func newHistoryLoader(ctx context.Context, target Target) (*historyLoader, error) {
	credentials, err := rpc.NewCredentials(target.Secret)
	if err != nil {
		return nil, err
	}
	flags := objstore.Flags{Endpoints: target.ObjectEndpoints}
	flags.Bucket, flags.Region, flags.Copies = developmentBucket, developmentRegion, developmentCopyCount
	objects, err := flags.Open(credentials)
	if err != nil {
		return nil, err
	}
	store, err := metastore.NewClient(target.MetastoreURLs, credentials.ClientTLSConfig(), slog.Default())
	if err != nil {
		return nil, err
	}
	entries, err := directload.NewLoader(ctx, store)
	if err != nil {
		store.Close()
		return nil, err
	}
	return &historyLoader{
		store: store, entries: entries, objects: objects, owners: map[*Tenant]tenant.Ref{}, packsByStream: map[packmeta.Stream][]directload.IndexedPack{},
	}, nil
}

// addFile generates and uploads file, and adds a pack for each of its links.
func (l *historyLoader) addFile(ctx context.Context, file *historyFile, seed uint64) error {
	data, info, err := file.generate(ctx, seed)
	if err != nil {
		return err
	}
	original := l.entries.NewObjectName()
	locations, err := l.objects.Put(ctx, original, data)
	if err != nil {
		return err
	}
	indexes := map[*Tenant]*directload.FileIndex{}
	if file.table == tenant.Logs && file.linkCounts[l.searchedTenant] > 0 {
		if indexes[l.searchedTenant], err = directload.BuildFileIndex(ctx, original, data); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	firstIndex := len(l.packs)
	for t, linkCount := range file.linkCounts {
		stream := packmeta.Stream{Tenant: l.owners[t], Table: file.table}
		for range linkCount {
			pack := l.entries.NewPack(stream, info)
			pack.Locations, l.packs = locations, append(l.packs, pack)
			l.packsByStream[stream] = append(l.packsByStream[stream], directload.IndexedPack{Pack: pack, Index: indexes[t]})
		}
	}
	l.packs[firstIndex].Object = original
	return nil
}

// generate encodes the file's events, and records their measures.
func (f *historyFile) generate(ctx context.Context, seed uint64) ([]byte, segment.Info, error) {
	eventCount := f.getEventCount()
	interval := f.length / time.Duration(eventCount+maxEventDelay+1)
	generator := workload.NewGenerator(workload.Config{Seed: seed, EventsPerSecond: 1 / interval.Seconds(), Start: time.Unix(0, f.start)})
	var (
		writer segment.Writer
		body   []byte
		inputs []segment.Input
	)
	for index := 0; index < eventCount; index += eventsPerHistoryBatch {
		count := min(eventsPerHistoryBatch, eventCount-index)
		body = generator.AppendEvents(body[:0], f.table, count)
		batch := Request{
			minTime: f.start + int64(index-1)*int64(interval), maxTime: f.start + int64(index+count+maxEventDelay)*int64(interval), measures: measureBody(body, count),
		}
		for m, value := range batch.measures {
			f.measures[m] += value
		}
		if _, rest, isFound := bytes.Cut(body[len(body)/2:], []byte(`"trace_id":"`)); isFound && f.traceID == "" {
			id, _, _ := bytes.Cut(rest, []byte(`"`))
			f.traceID, f.traceEventCount = string(id), bytes.Count(body, id)
		}
		input, err := directload.EncodeBody(&writer, body)
		if err != nil {
			return nil, segment.Info{}, err
		}
		f.batches, inputs = append(f.batches, batch), append(inputs, input)
	}
	return directload.MergeInputs(ctx, inputs)
}
