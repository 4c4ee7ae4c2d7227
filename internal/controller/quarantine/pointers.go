package quarantine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/ingest/payload"
	"github.com/zorvane/zorvane/internal/ingest/writer/writerclient"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/storage/objstore"
)

const (
	claimRecordTimeout = time.Minute
)

// readPointer returns nil if a quarantined record is not a pointer. It fails for one that it cannot decode, which may name any object.
func (m *Manager) readPointer(ctx context.Context, entry packmeta.Entry, record *packmeta.QuarantinedRecord) (*payload.Pointer, error) {
	replay := compactorclient.Replay{Pack: objstore.Object{Name: entry.Object, Locations: entry.Locations}, Record: *record}
	encoded, err := replay.ReadRecord(ctx, m.Objects)
	pointer := payload.DecodePointer(encoded)
	if err == nil && pointer == nil && payload.HasPointerVersion(encoded) {
		err = fmt.Errorf("cannot decode the quarantined pointer of version %#x at offset %d of partition %d", encoded[0], record.QueueOffset, record.Partition)
	}
	return pointer, err
}

// ListPayloads returns the set of the objects that quarantined pointers name.
func (m *Manager) ListPayloads(ctx context.Context) (map[string]bool, error) {
	var mutex sync.Mutex // guards names
	names := map[string]bool{}
	var group errgroup.Group
	group.SetLimit(replayConcurrency)
	for entry := range m.Entries.Entries(packmeta.TierWriter, packmeta.TierWriter) {
		for _, record := range entry.LiveQuarantined {
			if record.IsWithheld() { // A writer has read its header, so it is no pointer.
				continue
			}
			group.Go(func() error {
				pointer, err := m.readPointer(ctx, entry, record)
				if pointer != nil {
					mutex.Lock()
					defer mutex.Unlock()
					names[pointer.Object.FormatName()] = true
				}
				return err
			})
		}
	}
	return names, group.Wait()
}

// callWriter calls procedure on any writer.
func callWriter[Request, Element any](ctx context.Context, m *Manager, procedure rpc.Procedure[Request, []Element], request *Request) ([]Element, error) {
	writers := slices.DeleteFunc(m.Views.GetView().ListNodes(writerclient.Role), func(n clusterview.Node) bool { return !n.IsAvailable() })
	if len(writers) == 0 {
		return nil, errors.New("no writer is available")
	}
	ctx, cancel := context.WithTimeout(ctx, claimRecordTimeout)
	defer cancel()
	response, err := procedure.Call(ctx, m.RPC, writers[rand.IntN(len(writers))].URL, request)
	if err != nil {
		return nil, err
	}
	return *response, nil
}
