package planner

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"testing"

	"github.com/zorvane/zorvane/internal/compactor"
	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// The stored size of an event and the fixed size of a segment, as measured on the reference workload.
	bytesPerEvent   = 22
	bytesPerSegment = 3000
)

// model is a set of entries that executes plans instantly, with the compactor's own layout.
type model struct {
	t        testing.TB
	policy   Policy
	revision int64
	// entries holds the entries below the final tier, and final the others.
	entries, final map[string]*packmeta.Entry
	nameCount      int

	rowCount, encodedRowCount int64
	jobCount, putCount        int64
	getCount                  int64
	readSize, inputSize       int64
}

func newModel(t testing.TB) *model {
	return &model{t: t, policy: DefaultPolicy(), entries: map[string]*packmeta.Entry{}, final: map[string]*packmeta.Entry{}}
}

func newStream(tenantIndex int, table tenant.Table) packmeta.Stream {
	// The multiplier scatters the large tenants over the order of names.
	return packmeta.Stream{Tenant: tenant.Ref{ID: fmt.Sprintf("tenant-%05d", tenantIndex*7919%10007), Incarnation: 1}, Table: table}
}

func newOutput(stream packmeta.Stream, rowCount int64) compactor.Output {
	return compactor.Output{Segment: packmeta.Segment{
		Tenant: stream.Tenant, Table: stream.Table, RowCount: rowCount, Size: bytesPerSegment + rowCount*bytesPerEvent,
	}}
}

func (m *model) addPack(pack *packmeta.Pack, lease int) {
	m.nameCount++
	pack.Object = fmt.Sprintf("%s%016x-%016x", packmeta.PackObjectPrefix, uint64(m.nameCount)*0x9e3779b97f4a7c15, lease)
	entry := packmeta.NewEntry(pack, m.revision)
	m.storeEntry(&entry)
}

func (m *model) storeEntry(entry *packmeta.Entry) {
	if entry.Tier == packmeta.TierFinal {
		delete(m.entries, entry.Object)
		m.final[entry.Object] = entry
	} else {
		m.entries[entry.Object] = entry
	}
}

// commit adds a writer's pack. segments is in stream order.
func (m *model) commit(writer int, segments ...compactor.Output) {
	pack := &packmeta.Pack{Segments: make([]packmeta.Segment, len(segments))}
	for index, output := range segments {
		output.Offset = pack.Size
		pack.Segments[index] = output.Segment
		pack.Size += output.Size
		m.rowCount += output.RowCount
	}
	m.revision++
	m.addPack(pack, writer)
}

func iterateEntries(sets ...map[string]*packmeta.Entry) iter.Seq[packmeta.Entry] {
	return func(yield func(packmeta.Entry) bool) {
		for _, set := range sets {
			for _, entry := range set {
				if !yield(*entry) {
					return
				}
			}
		}
	}
}

func (m *model) compactDue(boundaries Boundaries) (plan Plan) {
	for _, part := range m.policy.PlanDue(iterateEntries(m.entries), boundaries) {
		plan.Jobs, plan.Promotions = append(plan.Jobs, part.Jobs...), append(plan.Promotions, part.Promotions...)
	}
	m.execute(plan)
	return plan
}

func (m *model) compactForced(parallelism int) Plan {
	plan := m.policy.PlanForced(iterateEntries(m.entries, m.final), ForceRequest{Snapshot: m.revision, Parallelism: parallelism})
	m.execute(plan)
	return plan
}

func (m *model) execute(plan Plan) {
	for _, promotion := range plan.Promotions {
		entry := m.entries[promotion.Object]
		entry.Tier = promotion.Tier
		m.storeEntry(entry)
	}
	for _, job := range plan.Jobs {
		m.executeJob(job)
	}
}

func (m *model) executeJob(job *compactorclient.Job) {
	if len(job.Packs) > m.policy.MaxJobPackCount || len(job.Merges) > m.policy.MaxJobMergeCount || len(job.Merges) > 1 && job.InputSize() > m.policy.JobSize {
		m.t.Fatalf("job with %d packs, %d merges and %d bytes exceeds %+v", len(job.Packs), len(job.Merges), job.InputSize(), m.policy)
	}
	getCount, readSize := compactor.CountReads(job)
	m.jobCount, m.getCount, m.readSize, m.inputSize = m.jobCount+1, m.getCount+getCount, m.readSize+readSize, m.inputSize+job.InputSize()
	inputs := make([]*packmeta.Entry, len(job.Packs))
	for index, pack := range job.Packs {
		if inputs[index] = m.entries[pack.Name]; inputs[index] == nil {
			inputs[index] = m.final[pack.Name]
		}
	}
	var outputs []compactor.Output
	for _, merge := range job.Merges {
		for _, input := range merge.Inputs {
			entry := inputs[input.Pack]
			if entry.Removed.Contains(input.Item) || entry.Segments[input.Item].Stream() != merge.Stream {
				m.t.Fatalf("segment %d of %s is not a live segment of %s", input.Item, entry.Object, merge.Stream)
			}
			entry.Removed.Add(input.Item)
		}
		output := compactorclient.DescribeOutput(merge.Stream, merge.Inputs, merge.IsCopy)
		if output.RewriteCount > MaxRewriteCount {
			m.t.Fatalf("rewrite count of %+v exceeds %d", output, MaxRewriteCount)
		}
		output.Size = bytesPerSegment + output.RowCount*bytesPerEvent
		if !merge.IsCopy {
			m.encodedRowCount += output.RowCount
		}
		outputs = append(outputs, compactor.Output{Segment: output, Tier: merge.Tier})
	}
	for _, entry := range inputs {
		if entry.Removed.Count() == entry.ItemCount() {
			delete(m.entries, entry.Object)
			delete(m.final, entry.Object)
		}
	}
	m.revision++
	for _, upload := range compactor.LayOutPacks(outputs) {
		m.putCount++
		m.addPack(upload.Pack, 0)
	}
}

// countFiles returns the live files per stream, and their rows.
func countFiles(sets ...map[string]*packmeta.Entry) (counts map[packmeta.Stream]int, fileCount int, rowCount int64) {
	counts = map[packmeta.Stream]int{}
	for entry := range iterateEntries(sets...) {
		for _, segment := range entry.LiveSegments {
			counts[segment.Stream()]++
			fileCount++
			rowCount += segment.RowCount
		}
	}
	return counts, fileCount, rowCount
}

func computeMedian(counts map[packmeta.Stream]int) int {
	return slices.Sorted(maps.Values(counts))[len(counts)/2]
}
