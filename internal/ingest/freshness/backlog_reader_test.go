package freshness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/release"
	"github.com/zorvane/zorvane/internal/queue"
)

// outageModel is a model whose partition 0 can lose its quorum, with gateways and a stored result.
type outageModel struct {
	*model
	queue.Client
	t *testing.T

	stateMutex                     sync.Mutex // guards the fields below
	isDown, isDraining, isCreating bool
	nodes                          []clusterview.Node
	gateways                       map[string]*AppendLog
	stored                         *clusterview.PartitionTenants
}

func newOutageModel(t *testing.T) *outageModel {
	m := &outageModel{model: newModel(2), t: t, gateways: map[string]*AppendLog{}}
	for index := range 2 {
		name := fmt.Sprint("gateway-", index)
		m.nodes = append(m.nodes, clusterview.Node{Name: name, URL: name, Role: clusterview.GatewayRole, IsLive: true})
		m.gateways[name] = NewAppendLog(m, m)
	}
	time.Sleep(time.Second)
	return m
}

func (m *outageModel) update(change func()) {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	change()
}

func (m *outageModel) GetView() *clusterview.View {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	view := m.model.GetView()
	contents := clusterview.ViewContents{
		ClusterVersion: release.ClusterVersion3, NextPartitionID: view.NextPartitionID, Partitions: view.Partitions, Nodes: slices.Clone(m.nodes),
	}
	if m.isDraining {
		contents.Partitions[0].State = clusterview.PartitionDraining
	}
	if m.isCreating {
		contents.Partitions[0].State = clusterview.PartitionCreating
	}
	return clusterview.NewView(contents)
}

func (m *outageModel) Append(_ context.Context, partition uint32, tenant string, _ []byte) (queue.AppendResult, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	id := 100*int(partition) + len(m.partitions[partition].records)
	m.appendRecord(int(partition), modelRecord{tenantID: tenant, requestID: id, eventID: id})
	return queue.AppendResult{Offset: uint64(len(m.partitions[partition].records) - 1)}, nil
}

func (m *outageModel) GetBacklog(ctx context.Context, partition uint32, committed queue.Position) (queue.Backlog, error) {
	var isDown bool
	if m.update(func() { isDown = m.isDown }); isDown && partition == 0 {
		<-ctx.Done()
		return queue.Backlog{}, fmt.Errorf("%w: %w", queue.ErrUnavailable, ctx.Err())
	}
	return m.model.GetBacklog(ctx, partition, committed)
}

func (m *outageModel) GetClaimedOffset(_ context.Context, partition uint32) (uint64, error) {
	return uint64(m.partitions[partition].readCount), nil
}

func (m *outageModel) GetPartitionTenants(context.Context, uint32) (*clusterview.PartitionTenants, error) {
	return m.stored, nil
}

func (m *outageModel) PutPartitionTenants(_ context.Context, _ uint32, tenants clusterview.PartitionTenants) error {
	m.stored = &tenants
	return nil
}

// startCatalog returns a tracker that has seen nothing yet.
func (m *outageModel) startCatalog() *Tracker {
	reader := &BacklogReader{queue: m, store: m, views: m, partitions: map[uint32]*observedPartition{}}
	reader.listTenants = func(ctx context.Context, url string, request *TenantsRequest) (*TenantsResponse, error) {
		if m.gateways[url] == nil {
			return nil, errors.New("connection refused")
		}
		return m.gateways[url].ListTenants(ctx, request)
	}
	return NewTracker(Sources{Metastore: m, Views: m.model, Queue: reader}, func(context.Context) (int64, error) { return m.revision, nil })
}

func (m *outageModel) send(gateway string, partition uint32, tenant string) {
	_, err := m.gateways[gateway].Append(m.t.Context(), partition, tenant, nil)
	require.NoError(m.t, err)
}

// listCurrentTenants returns those of tenants whose lag is normal after a minute of watermarks.
func (m *outageModel) listCurrentTenants(tracker *Tracker, tenants ...string) (current []string) {
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(watermarkInterval) {
		tracker.recordWatermark(m.t.Context())
		synctest.Wait()
	}
	for _, tenant := range tenants {
		if lag, isKnown := tracker.GetLag(tenant, m.revision); isKnown && lag < 2*time.Second {
			current = append(current, tenant)
		}
	}
	time.Sleep(watermarkTimeout) // The last call of the partition ends.
	synctest.Wait()
	return current
}

// startOutage leaves records of the tenants "seen" and "unseen" in partition 0. The catalog has read only the first.
func startOutage(t *testing.T) (*outageModel, *Tracker) {
	m := newOutageModel(t)
	m.send("gateway-0", 0, "committed")
	m.readAndClaim(0)
	m.commitRecords(0)
	m.send("gateway-0", 0, "seen")
	m.gateways["gateway-0"] = NewAppendLog(m, m)
	time.Sleep(time.Second)
	tracker := m.startCatalog()
	tracker.recordWatermark(t.Context())
	m.send("gateway-1", 0, "unseen")
	m.update(func() { m.isDown = true })
	return m, tracker
}

var outageTenants = []string{"committed", "idle", "seen", "unseen"}

func TestPartitionWithoutQuorumDelaysOnlyItsTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, tracker := startOutage(t)
		require.Equal(t, []string{"committed", "idle"}, m.listCurrentTenants(tracker, outageTenants...))
		require.Nil(t, m.stored)

		m.send("gateway-0", 0, "idle") // The partition has a quorum that only the catalog does not reach.
		require.Equal(t, []string{"committed"}, m.listCurrentTenants(tracker, outageTenants...))

		m.update(func() { m.isDown = false })
		for range 3 {
			m.readAndClaim(0)
		}
		m.commitRecords(0)
		require.Equal(t, outageTenants, m.listCurrentTenants(tracker, outageTenants...))
	})
}

func TestPartitionThatLosesItsQuorumAtItsActivationDelaysOnlyItsTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newOutageModel(t)
		m.isCreating, m.isDown = true, true
		tracker := m.startCatalog()
		m.listCurrentTenants(tracker)
		m.update(func() { m.isCreating = false })
		m.send("gateway-0", 0, "unseen")
		require.Equal(t, []string{"idle"}, m.listCurrentTenants(tracker, "idle", "unseen"))
	})
}

func TestTenantsOfADrainingPartitionOutliveGatewaysAndCatalogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, tracker := startOutage(t)
		m.update(func() { m.isDraining = true })
		m.listCurrentTenants(tracker)
		_, err := m.gateways["gateway-0"].Append(t.Context(), 0, "idle", nil)
		require.ErrorIs(t, err, queue.ErrOutcomeUnknown, "the stored result lacks this record")

		clear(m.gateways)
		require.Equal(t, []string{"committed", "idle"}, m.listCurrentTenants(m.startCatalog(), outageTenants...))
	})
}

func TestEveryTenantIsDelayedIfAnAcknowledgementMayBeUnknown(t *testing.T) {
	for name, loseKnowledge := range map[string]func(*outageModel){
		"a gateway restarts":        func(m *outageModel) { m.gateways["gateway-1"] = NewAppendLog(m, m) },
		"a gateway does not answer": func(m *outageModel) { delete(m.gateways, "gateway-1") },
		"a gateway has no lease":    func(m *outageModel) { m.nodes[1].IsLive = false },
		"a gateway stops":           func(m *outageModel) { m.nodes[1].IsLive, m.nodes[1].IsStopped = false, true },
		"a gateway is removed":      func(m *outageModel) { m.nodes = m.nodes[:1] },
		"a claimed record is uncommitted": func(m *outageModel) {
			m.readAndClaim(0) // It may be the winner of any tenant's request, whose acknowledged copy is elsewhere.
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, tracker := startOutage(t)
				time.Sleep(time.Second)
				m.update(func() { loseKnowledge(m) })
				require.Empty(t, m.listCurrentTenants(tracker, outageTenants...))
			})
		})
	}
}

// A gateway that starts from its data directory without a metadata quorum acknowledges records before it registers.
func TestEveryTenantIsDelayedIfAnUnregisteredGatewayMayHaveAcknowledged(t *testing.T) {
	live := clusterview.Node{Name: "gateway-1", URL: "gateway-1", Role: clusterview.GatewayRole, IsLive: true}
	stopped := clusterview.Node{Name: "gateway-1", URL: "gateway-1", Role: clusterview.GatewayRole, IsStopped: true}
	for name, records := range map[string]struct{ before, after []clusterview.Node }{
		"it is still marked as stopped":      {before: []clusterview.Node{stopped}, after: []clusterview.Node{stopped}},
		"it registers after another restart": {before: []clusterview.Node{stopped}, after: []clusterview.Node{live}},
		"its record had expired":             {after: []clusterview.Node{live}},
		"it has registered and stopped":      {after: []clusterview.Node{stopped}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newOutageModel(t)
				m.nodes = slices.Concat(m.nodes[:1], records.before)
				tracker := m.startCatalog()
				tracker.recordWatermark(t.Context())
				time.Sleep(time.Second)
				m.send("gateway-1", 0, "unseen")
				m.update(func() {
					m.gateways["gateway-1"] = NewAppendLog(m, m)
					m.nodes, m.isDown = slices.Concat(m.nodes[:1], records.after), true
				})
				time.Sleep(time.Second)
				require.Empty(t, m.listCurrentTenants(tracker, "unseen"))
			})
		})
	}
}

func TestAppendLogForgetsTrimmedTenants(t *testing.T) {
	log := NewAppendLog(nil, newModel(1))
	const tenantCount, untrimmedCount = 10 * minPruneCount, 10
	for offset := range uint64(tenantCount) {
		require.NoError(t, log.recordAppend(0, fmt.Sprint(offset), queue.AppendResult{Offset: offset, TrimmedOffset: max(offset, untrimmedCount) - untrimmedCount}))
	}
	require.LessOrEqual(t, len(log.getPartition(0).ends), minPruneCount)
	response, err := log.ListTenants(t.Context(), &TenantsRequest{CommittedOffset: tenantCount - untrimmedCount})
	require.NoError(t, err)
	require.Len(t, response.Ends, untrimmedCount)
}
