package metastore

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

var commitSeedCount = flag.Uint64("seeds", 300, "number of seeds of the commit protocol simulation")

const (
	modelPartitionCount = 3
	modelWriterCount    = 3
	// maxModelPendingCount is how many packs a writer prepares before the first is committed.
	maxModelPendingCount = 3
)

// commitWorld runs the real transactions and diagnoses of Commit on a model of etcd, the queue and the object store.
// Every step is atomic and drawn from the seed, so any process can be delayed between any two of its steps.
type commitWorld struct {
	random *rand.Rand
	// ignoredPrefix removes the comparisons of some keys, to show that the simulation detects their absence.
	ignoredPrefix string
	violation     error

	values map[string]string
	// inFlight holds the transactions that were sent. Each is applied at some later step, even after its sender's timeout.
	inFlight []func()
	lastID   int64
	// objects maps each stored object to its lease, until it is committed or collected.
	objects    map[string]int64
	partitions [modelPartitionCount]modelPartition
}

type modelPartition struct {
	owner      int
	ownerEpoch uint64
	// storedCounts has an element for each record: the number of applied commits that cover it.
	storedCounts []int
	trimmed      uint64
}

// modelWriter follows internal/ingest/writer: it commits its packs in order, and starts again after a rejection.
type modelWriter struct {
	index   int
	cursors []Advance
	pending []*modelAttempt
}

type modelAttempt struct {
	Commit
	isSent, isAnswered, hasSucceeded bool
}

func (w *commitWorld) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf(format, arguments...)
	}
}

func (w *commitWorld) getPosition(partition uint32) clusterview.Position {
	position, err := schema.DecodePosition(&mvccpb.KeyValue{Value: []byte(w.values[schema.FormatPartitionKey(schema.PositionPrefix, partition)])})
	if err != nil {
		panic(err)
	}
	return position
}

func (w *commitWorld) assignPartition(partition uint32) {
	p := &w.partitions[partition]
	p.owner, p.ownerEpoch = w.random.IntN(modelWriterCount), p.ownerEpoch+1
	w.values[schema.FormatPartitionKey(schema.OwnerEpochPrefix, partition)] = schema.EncodeValue(p.ownerEpoch)
}

func (w *commitWorld) evaluateComparison(comparison *pb.Compare) bool {
	value, exists := w.values[string(comparison.Key)]
	switch {
	case w.ignoredPrefix != "" && strings.HasPrefix(string(comparison.Key), w.ignoredPrefix):
		return true
	case comparison.Target == pb.Compare_VALUE:
		return exists && value == string(comparison.GetValue())
	default:
		return exists == (comparison.Result == pb.Compare_GREATER) // It compares the create revision with 0.
	}
}

func (w *commitWorld) applyCommit(commit Commit) bool {
	comparisons, writes, _ := commit.buildTransaction()
	if slices.ContainsFunc(comparisons, func(c clientv3.Cmp) bool { return !w.evaluateComparison(c.GetCompare()) }) {
		return false
	}
	for _, write := range writes {
		w.values[string(write.KeyBytes())] = string(write.ValueBytes())
	}
	if _, exists := w.objects[commit.Pack.Object]; !exists {
		w.reportViolation("object %s was committed twice or after its deletion", commit.Pack.Object)
	}
	delete(w.objects, commit.Pack.Object)
	for _, advance := range commit.Advances {
		p := &w.partitions[advance.Partition]
		if advance.OwnerEpoch != p.ownerEpoch {
			w.reportViolation("epoch %d committed to partition %d in epoch %d", advance.OwnerEpoch, advance.Partition, p.ownerEpoch)
		}
		for offset := advance.Previous.Offset; offset < advance.Next.Offset; offset++ {
			p.storedCounts[offset]++
		}
		for offset, count := range p.storedCounts {
			if (count == 1) != (uint64(offset) < advance.Next.Offset) || count > 1 {
				w.reportViolation("offset %d of partition %d is stored %d times at position %d", offset, advance.Partition, count, advance.Next.Offset)
			}
		}
	}
	return true
}

func (w *commitWorld) diagnoseFailure(commit Commit) error {
	_, _, reads := commit.buildTransaction()
	response := &clientv3.TxnResponse{}
	for _, read := range reads {
		result := &pb.RangeResponse{}
		if value, exists := w.values[string(read.KeyBytes())]; exists {
			result.Kvs = []*mvccpb.KeyValue{{Key: read.KeyBytes(), Value: []byte(value)}}
		}
		response.Responses = append(response.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: result}})
	}
	return commit.diagnoseFailure(response)
}

func (w *commitWorld) restartWriter(writer *modelWriter) {
	writer.cursors, writer.pending = nil, nil
	for partition, p := range w.partitions {
		if p.owner == writer.index {
			writer.cursors = append(writer.cursors, Advance{Partition: uint32(partition), OwnerEpoch: p.ownerEpoch, Next: w.getPosition(uint32(partition))})
		}
	}
}

func (w *commitWorld) uploadPack(writer *modelWriter) {
	var advances []Advance
	for index := range writer.cursors {
		cursor := &writer.cursors[index]
		if backlog := uint64(len(w.partitions[cursor.Partition].storedCounts)) - cursor.Next.Offset; backlog > 0 && w.random.IntN(4) > 0 {
			cursor.Previous, cursor.Next = cursor.Next, clusterview.Position{Offset: cursor.Next.Offset + 1 + w.random.Uint64N(backlog)}
			advances = append(advances, *cursor)
		}
	}
	if len(advances) > 0 {
		w.lastID++
		commit := Commit{Lease: &UploadLease{ID: w.lastID}, Pack: &packmeta.Pack{Object: fmt.Sprint(w.lastID)}, Advances: advances}
		w.values[formatUploadFenceKey(w.lastID)], w.objects[commit.Pack.Object] = "", w.lastID
		writer.pending = append(writer.pending, &modelAttempt{Commit: commit})
	}
}

// advanceCommit takes the next step of CommitPack and its caller for the writer's oldest pack.
func (w *commitWorld) advanceCommit(writer *modelWriter) {
	attempt := writer.pending[0]
	switch {
	case !attempt.isSent:
		attempt.isSent = true
		w.inFlight = append(w.inFlight, func() { attempt.isAnswered, attempt.hasSucceeded = true, w.applyCommit(attempt.Commit) })
		return
	case w.random.IntN(6) == 0: // The reply is late or lost.
		writer.pending[0] = &modelAttempt{Commit: attempt.Commit}
		return
	case !attempt.isAnswered:
		return
	}
	var err error
	if !attempt.hasSucceeded {
		err = w.diagnoseFailure(attempt.Commit)
	}
	switch {
	case errors.Is(err, errCommitPossible), errors.Is(err, metaapi.ErrFull):
		writer.pending[0] = &modelAttempt{Commit: attempt.Commit}
	case err != nil:
		w.restartWriter(writer)
	default:
		writer.pending = writer.pending[1:]
		for _, advance := range attempt.Advances {
			p := &w.partitions[advance.Partition]
			if p.trimmed = max(p.trimmed, advance.Next.Offset); slices.Contains(p.storedCounts[:p.trimmed], 0) {
				w.reportViolation("partition %d was trimmed to offset %d past a record that is not stored", advance.Partition, p.trimmed)
			}
		}
	}
}

func (w *commitWorld) injectFault(writer *modelWriter) {
	recentID := w.lastID - w.random.Int64N(5)
	switch w.random.IntN(6) {
	case 0:
		w.assignPartition(w.random.Uint32N(modelPartitionCount))
	case 1:
		w.restartWriter(writer)
	case 2:
		w.values[schema.FullKey] = ""
	case 3:
		delete(w.values, schema.FullKey)
	default: // The lease expires, and garbage collection deletes its uncommitted object.
		delete(w.values, formatUploadFenceKey(recentID))
		delete(w.objects, fmt.Sprint(recentID))
	}
}

func (w *commitWorld) runStep(writer *modelWriter, hasFaults bool) {
	switch action := w.random.IntN(20); {
	case action < 2 && hasFaults:
		w.injectFault(writer)
	case action < 4 && hasFaults:
		p := &w.partitions[w.random.IntN(modelPartitionCount)]
		p.storedCounts = append(p.storedCounts, 0)
	case action < 8 && len(writer.pending) < maxModelPendingCount:
		w.uploadPack(writer)
	case action < 14 && len(writer.pending) > 0:
		w.advanceCommit(writer)
	case action >= 14 && len(w.inFlight) > 0:
		index := w.random.IntN(len(w.inFlight))
		w.inFlight[index]()
		w.inFlight = slices.Delete(w.inFlight, index, index+1)
	}
}

func simulateCommits(seed uint64, ignoredPrefix string) error {
	w := &commitWorld{random: rand.New(rand.NewPCG(seed, 0)), ignoredPrefix: ignoredPrefix, values: map[string]string{}, objects: map[string]int64{}}
	for partition := range uint32(modelPartitionCount) {
		w.values[schema.FormatPartitionKey(schema.PositionPrefix, partition)] = schema.EncodePosition(clusterview.Position{})
		w.assignPartition(partition)
	}
	var writers [modelWriterCount]modelWriter
	for _, hasFaults := range []bool{true, false} {
		delete(w.values, schema.FullKey)
		for index := range writers {
			writers[index].index = index
			w.restartWriter(&writers[index])
		}
		for step := 0; step < 2000 && w.violation == nil; step++ {
			w.runStep(&writers[w.random.IntN(modelWriterCount)], hasFaults)
		}
	}
	for partition, p := range w.partitions {
		if offset := slices.Index(p.storedCounts, 0); offset >= 0 {
			w.reportViolation("offset %d of partition %d is not stored after the faults have ended", offset, partition)
		}
	}
	return w.violation
}

func TestCommitSimulation(t *testing.T) {
	for seed := range *commitSeedCount {
		require.NoError(t, simulateCommits(seed, ""), "seed %d", seed)
	}
}

func TestCommitSimulationDetectsEachMissingComparison(t *testing.T) {
	for prefix, expected := range map[string]string{schema.OwnerEpochPrefix: "in epoch", schema.PositionPrefix: "is stored", schema.UploadFencePrefix: "after its deletion"} {
		isDetected := false
		for seed := uint64(0); seed < 100 && !isDetected; seed++ {
			err := simulateCommits(seed, prefix)
			isDetected = err != nil && strings.Contains(err.Error(), expected)
		}
		require.True(t, isDetected, "no seed found a violation without the comparison of %s", prefix)
	}
}
