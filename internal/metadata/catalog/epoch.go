package catalog

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const (
	// maxExpiryCount bounds the expiries of one table. Routine expiry proceeds by revision, and so needs one.
	maxExpiryCount = 4
	// epochRetention is the least time for which a change is remembered. It exceeds the lifetime of all derived state.
	epochRetention = 24 * time.Hour
	// historyFetchTimeout is how long a starting catalog waits for the table histories of the others.
	historyFetchTimeout = time.Second
)

// tableEpochs holds the history of each table since minEpoch. It exists only in memory. A starting catalog takes it from another,
// or else rebuilds the last minutes from the metastore's history.
//
// Invariant: every change to a table's events after its epoch is a writer's commit, or is covered by one of its expiries.
type tableEpochs struct {
	minEpoch  int64
	histories map[packmeta.Stream]catalogclient.TableHistory
}

func newTableEpochs(minEpoch int64) tableEpochs {
	return tableEpochs{minEpoch: minEpoch, histories: map[packmeta.Stream]catalogclient.TableHistory{}}
}

func (t *tableEpochs) getHistory(stream packmeta.Stream, snapshot int64) catalogclient.TableHistory {
	history := t.histories[stream]
	history.Epoch = max(history.Epoch, t.minEpoch, clusterview.GetRestoreGenerationStart(snapshot), 1)
	return history
}

// advance invalidates all state that was derived from stream before snapshot.
func (t *tableEpochs) advance(stream packmeta.Stream, snapshot int64) {
	history := t.histories[stream]
	history.Epoch = max(history.Epoch, snapshot)
	history.Expiries = slices.DeleteFunc(slices.Clone(history.Expiries), func(expiry catalogclient.Expiry) bool { return expiry.Snapshot <= snapshot })
	t.histories[stream] = history
}

// recordExpiry notes that files with commits up to newestRevision left stream at snapshot.
func (t *tableEpochs) recordExpiry(stream packmeta.Stream, snapshot, newestRevision int64) {
	history := t.histories[stream]
	expiries := slices.DeleteFunc(slices.Clone(history.Expiries), func(expiry catalogclient.Expiry) bool {
		snapshot = max(snapshot, expiry.Snapshot)
		return expiry.NewestRevision <= newestRevision
	})
	if expiries = append(expiries, catalogclient.Expiry{Snapshot: snapshot, NewestRevision: newestRevision}); len(expiries) > maxExpiryCount {
		expiries[1].NewestRevision = expiries[0].NewestRevision
		expiries = expiries[1:]
	}
	history.Expiries = expiries
	t.histories[stream] = history
}

// recordSwaps classifies what one update did to stream besides commits. outputs are the added files that no writer committed.
// A compaction replaces files by ones with equally many rows, whose revisions cover those of the inputs.
func (t *tableEpochs) recordSwaps(stream packmeta.Stream, snapshot int64, outputs []fileRef, edits []fileEdit) {
	var rowDifference, expiredRevision int64
	oldestOutputRevision := int64(math.MaxInt64)
	for _, output := range outputs {
		rowDifference, oldestOutputRevision = rowDifference+output.segment.RowCount, min(oldestOutputRevision, output.segment.OldestRevision)
	}
	for _, edit := range edits {
		switch removed := edit.segment; {
		case edit.pack != nil || edit.isErasure || removed.RowCount == 0:
		case removed.NewestRevision < oldestOutputRevision:
			expiredRevision = max(expiredRevision, removed.NewestRevision)
		default:
			rowDifference -= removed.RowCount
		}
	}
	if rowDifference != 0 {
		t.advance(stream, snapshot)
	} else if expiredRevision > 0 {
		t.recordExpiry(stream, snapshot, expiredRevision)
	}
}

// expireEpochs bounds the histories, which deleted tenants would otherwise accumulate.
func (x *Index) expireEpochs(ctx context.Context) {
	for snapshot := int64(0); retry.Sleep(ctx, epochRetention); snapshot = x.GetVersion().Snapshot {
		x.mutex.Lock()
		x.epochs.minEpoch = max(x.epochs.minEpoch, snapshot)
		maps.DeleteFunc(x.epochs.histories, func(_ packmeta.Stream, history catalogclient.TableHistory) bool {
			return history.Epoch <= snapshot && history.FindExpiredRevision(snapshot) == 0
		})
		x.mutex.Unlock()
	}
}

// serveHistories implements catalogclient.HistoriesProcedure.
func (r *Replica) serveHistories(ctx context.Context, minSnapshot *int64) (*catalogclient.TableHistories, error) {
	if !r.IsLoaded() {
		return nil, apierror.New(apierror.Unavailable, catalogclient.CodeSnapshotUnavailable, "the entries are not loaded yet")
	}
	if err := r.WaitForSnapshot(ctx, *minSnapshot); err != nil {
		return nil, err
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	result := &catalogclient.TableHistories{MinEpoch: r.epochs.minEpoch}
	for stream, history := range r.epochs.histories {
		result.Tables = append(result.Tables, catalogclient.StreamHistory{Stream: stream, History: history})
	}
	return result, nil
}

// fetchHistories returns the first answer of the catalogs other than localName, or nil.
func fetchHistories(ctx context.Context, client *rpc.Client, view *clusterview.View, localName string, minSnapshot int64) *catalogclient.TableHistories {
	ctx, cancel := context.WithTimeout(ctx, historyFetchTimeout)
	defer cancel()
	peers := slices.DeleteFunc(view.ListNodes(catalogclient.Role), func(peer clusterview.Node) bool { return peer.Name == localName || !peer.IsLive })
	results := make(chan *catalogclient.TableHistories, len(peers))
	for _, peer := range peers {
		go func() {
			result, err := catalogclient.HistoriesProcedure.Call(ctx, client, peer.URL, &minSnapshot)
			if err != nil {
				result = nil
			}
			results <- result
		}()
	}
	for range peers {
		if result := <-results; result != nil {
			return result
		}
	}
	return nil
}

// inheritHistories takes the histories of another catalog, so that a rolling restart invalidates no derived state. inherited may be nil.
// REQUIRES: no update was applied since Reset, and inherited covers the snapshot of that scan.
func (x *Index) inheritHistories(inherited *catalogclient.TableHistories) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if inherited == nil || inherited.MinEpoch >= x.epochs.minEpoch {
		return
	}
	x.epochs = newTableEpochs(inherited.MinEpoch)
	for _, table := range inherited.Tables {
		x.epochs.histories[table.Stream] = table.History
	}
}

func (x *Index) getMinEpoch() int64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.epochs.minEpoch
}

// prependHistories adds earlier, of which it takes ownership, so that a restart of all catalogs invalidates no recent derived state.
// REQUIRES: earlier covers the snapshot of the last Reset.
func (x *Index) prependHistories(earlier tableEpochs) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if earlier.minEpoch >= x.epochs.minEpoch {
		return
	}
	for stream, history := range x.epochs.histories {
		earlier.advance(stream, history.Epoch)
		for _, expiry := range history.Expiries {
			earlier.recordExpiry(stream, expiry.Snapshot, expiry.NewestRevision)
		}
	}
	x.epochs = earlier
}
