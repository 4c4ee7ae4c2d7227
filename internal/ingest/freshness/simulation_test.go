package freshness

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/queue"
)

// modelRecord is one copy of a request with one event.
type modelRecord struct {
	tenantID           string
	requestID, eventID int
	isWinner           bool
}

type modelPartition struct {
	records                                 []*modelRecord
	readCount, committedCount, trimmedCount int
	isDeleted                               bool
}

// model is a queue with writers and claims. It implements the Sources, and calls beforeRead before each of their reads.
type model struct {
	partitions                     []*modelPartition
	claimedRequests, claimedEvents map[int]bool
	visibleEvents                  map[int]bool
	revision                       int64
	beforeRead                     func()
	// mutex serializes the concurrent reads of a watermark.
	mutex sync.Mutex
}

func newModel(partitionCount int) *model {
	m := &model{
		claimedRequests: map[int]bool{}, claimedEvents: map[int]bool{}, visibleEvents: map[int]bool{},
		revision: 1, beforeRead: func() {},
	}
	for range partitionCount {
		m.partitions = append(m.partitions, &modelPartition{})
	}
	return m
}

func (m *model) getSources() Sources { return Sources{Metastore: m, Views: m, Queue: m} }

func (m *model) appendRecord(partition int, record modelRecord) {
	m.partitions[partition].records = append(m.partitions[partition].records, &record)
}

func (m *model) readAndClaim(partition int) {
	if p := m.partitions[partition]; p.readCount < len(p.records) {
		record := p.records[p.readCount]
		p.readCount++
		if !m.claimedRequests[record.requestID] {
			record.isWinner = !m.claimedEvents[record.eventID]
			m.claimedRequests[record.requestID], m.claimedEvents[record.eventID] = true, true
		}
	}
}

func (m *model) commitRecords(partition int) {
	p := m.partitions[partition]
	for ; p.committedCount < p.readCount; p.committedCount++ {
		if record := p.records[p.committedCount]; record.isWinner {
			m.visibleEvents[record.eventID] = true
			m.revision++
		}
	}
}

func (m *model) ListPositions(context.Context) (map[uint32]clusterview.Position, int64, error) {
	m.beforeRead()
	positions := map[uint32]clusterview.Position{}
	for id, p := range m.partitions {
		if !p.isDeleted {
			positions[uint32(id)] = clusterview.Position{Offset: uint64(p.committedCount)}
		}
	}
	return positions, m.revision, nil
}

func (m *model) GetView() *clusterview.View {
	contents := clusterview.ViewContents{NextPartitionID: uint32(len(m.partitions))}
	for id, p := range m.partitions {
		if !p.isDeleted {
			contents.Partitions = append(contents.Partitions, clusterview.Partition{ID: uint32(id), Kind: clusterview.PartitionShared, State: clusterview.PartitionActive})
		}
	}
	return clusterview.NewView(contents)
}

func (m *model) WaitForRevision(context.Context, int64) (*clusterview.View, error) {
	m.beforeRead()
	return m.GetView(), nil
}

func (m *model) GetBacklog(_ context.Context, partition uint32, _ queue.Position) (backlog queue.Backlog, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.beforeRead()
	p := m.partitions[partition]
	if p.isDeleted {
		return backlog, queue.ErrDeleted
	}
	backlog.Trimmed.Offset, backlog.End.Offset = uint64(p.trimmedCount), uint64(len(p.records))
	backlog.AttributedCount, backlog.UnreadCount = backlog.End.Offset, uint64(len(p.records)-p.readCount)
	ends := map[string]int{}
	for offset := p.trimmedCount; offset < len(p.records); offset++ {
		ends[p.records[offset].tenantID] = offset + 1
	}
	for tenantID, end := range ends {
		backlog.TenantEnds = append(backlog.TenantEnds, queue.TenantEnd{TenantHash: queue.HashTenant(tenantID), Offset: uint64(end)})
	}
	return backlog, nil
}

// TestCompleteWatermarkHasEveryAcknowledgedEvent interleaves watermarks with hedges, regrouped retries, trims and replaced partitions.
func TestCompleteWatermarkHasEveryAcknowledgedEvent(t *testing.T) {
	tenantIDs, checkedCount := []string{"a", "b"}, 0
	for seed := range uint64(1500) {
		random, m := rand.New(rand.NewPCG(seed, 1)), newModel(4)
		var acknowledged []modelRecord
		runStep := func() {
			index := random.IntN(len(m.partitions))
			switch p, action := m.partitions[index], random.IntN(20); {
			case p.isDeleted:
			case action < 4:
				record := modelRecord{tenantID: tenantIDs[random.IntN(2)], requestID: len(acknowledged), eventID: len(acknowledged)}
				if len(acknowledged) > 0 && action > 0 {
					if record = acknowledged[max(len(acknowledged)-1-random.IntN(2), 0)]; action == 1 {
						record.requestID = len(acknowledged)
					}
				}
				m.appendRecord(index, record)
				acknowledged = append(acknowledged, record)
			case action < 12:
				m.readAndClaim(index)
			case action < 17:
				m.commitRecords(index)
			case action < 19:
				p.trimmedCount = p.committedCount
			case p.committedCount == len(p.records):
				p.isDeleted, m.partitions = true, append(m.partitions, &modelPartition{})
			}
		}
		m.beforeRead = func() {
			for range random.IntN(2 + int(seed%8)) {
				runStep()
			}
		}
		var watermarks history
		acknowledgedCounts := map[*watermark]int{}
		for range 25 {
			count := len(acknowledged)
			taken, err := m.getSources().takeWatermark(t.Context())
			require.NoError(t, err)
			watermarks, acknowledgedCounts[taken] = watermarks.addWatermark(taken), count
			for _, tenantID := range tenantIDs {
				covered := acknowledged[:acknowledgedCounts[watermarks.findCompleteWatermark(newTenantSelector(tenantID))]]
				checkedCount += len(covered)
				require.False(t, slices.ContainsFunc(covered, func(r modelRecord) bool { return r.tenantID == tenantID && !m.visibleEvents[r.eventID] }), "seed %d", seed)
			}
		}
	}
	require.Greater(t, checkedCount, 100_000)
}
