package exec_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/exec"
	"github.com/zorvane/zorvane/internal/query/exec/aggregate"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/search"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

var baseTime = time.Date(2027, 1, 8, 4, 0, 0, 0, time.UTC).UnixNano()

type fields = map[string]any

// testFile is a segment in memory, and its scan.Source.
type testFile struct {
	data      []byte
	info      segment.Info
	footer    *segment.Footer
	readCount int
	blocks    sync.Map
}

func (f *testFile) ReadRanges(_ context.Context, ranges []segment.Range) ([][]byte, error) {
	f.readCount++
	contents := make([][]byte, len(ranges))
	for index, location := range ranges {
		contents[index] = location.Slice(f.data)
	}
	return contents, nil
}

func openFile(t testing.TB, data []byte, info segment.Info) *testFile {
	footer, err := segment.ParseFooter(data, info.Size)
	require.NoError(t, err)
	return &testFile{data: data, info: info, footer: footer}
}

// numberEvents gives the events one timestamp per second from baseTime.
func numberEvents(rows ...fields) []batch.Event {
	events := make([]batch.Event, len(rows))
	for index, row := range rows {
		events[index] = batch.Event{Time: baseTime + int64(index)*1e9, Fields: row}
	}
	return events
}

func generateEvents(count int, generate func(index int) fields) []batch.Event {
	rows := make([]fields, count)
	for index := range rows {
		rows[index] = generate(index)
	}
	return numberEvents(rows...)
}

func buildBatch(t testing.TB, events []batch.Event) *batch.Batch {
	builder := batch.NewBuilder()
	for _, event := range events {
		for name, content := range event.Fields {
			switch field := builder.MustField(name); content := content.(type) {
			case bool:
				builder.SetBool(field, content)
			case int:
				builder.SetInt(field, int64(content))
			case int64:
				builder.SetInt(field, content)
			case float64:
				builder.SetFloat(field, content)
			case string:
				builder.SetString(field, []byte(content))
			case batch.Array:
				builder.SetArray(field, []byte(content))
			default:
				t.Fatalf("field %s has unsupported type %T", name, content)
			}
		}
		if err := builder.EndRow(event.Time); err != nil {
			t.Fatal(err)
		}
	}
	rows, err := builder.Finish()
	require.NoError(t, err)
	return rows
}

// writeFile stores events as one request.
func writeFile(t testing.TB, events []batch.Event) *testFile {
	data, info, err := new(segment.Writer).AppendSegment(nil, buildBatch(t, events))
	require.NoError(t, err)
	return openFile(t, data, info)
}

// splitIntoFiles assigns runs of requests to random files. The requests and their receipt times, which repeat, are the same in every call.
func splitIntoFiles(t testing.TB, random *rand.Rand, events []batch.Event, fileCount int) (files []*testFile) {
	requests := slices.Collect(slices.Chunk(events, 3))
	parts, target := make([][]int, fileCount), 0
	for request := range requests {
		if random.IntN(len(requests)/fileCount+1) < 2 {
			target = random.IntN(fileCount)
		}
		parts[target] = append(parts[target], request)
	}
	for _, part := range parts {
		if len(part) > 0 {
			data, info, err := new(segment.Writer).AppendSegmentFunc(nil, len(part), func(index int) (*batch.Batch, int64, error) {
				return buildBatch(t, requests[part[index]]), int64(part[index]%5) * 1e6, nil
			})
			require.NoError(t, err)
			files = append(files, openFile(t, data, info))
		}
	}
	return files
}

func mergeFiles(t testing.TB, files ...*testFile) *testFile {
	var inputs []segment.Input
	for _, file := range files {
		inputs = append(inputs, segment.Input{Reader: segment.Bytes(file.data), Size: file.info.Size, FooterSize: file.info.FooterSize})
	}
	var output bytes.Buffer
	result, err := new(segment.Merger).Merge(t.Context(), &output, inputs, segment.MergeOptions{})
	require.NoError(t, err)
	return openFile(t, output.Bytes(), result.Output)
}

// fixedBudget is an vector.Budget with a constant limit.
type fixedBudget struct {
	limit int64
	used  atomic.Int64
}

func newBudget(limit int64) *fixedBudget { return &fixedBudget{limit: limit} }

func (b *fixedBudget) Reserve(byteCount int64) error {
	if b.used.Add(byteCount) > b.limit {
		b.used.Add(-byteCount)
		return apierror.New(apierror.Invalid, "query_memory_limit", "the query needs more than its memory limit of %d bytes", b.limit)
	}
	return nil
}

func (b *fixedBudget) Release(byteCount int64) { b.used.Add(-byteCount) }

// execution says how a query is run.
type execution struct {
	options exec.Options
	// usesPartials scans each file with its own executor, and merges through two levels of partial results.
	usesPartials bool
	// editPlan, if set, changes the plan before it runs.
	editPlan func(*plan.Plan)
}

// drawExecution returns one of the ways to run a query. Half of them have limits with which small tables spill.
func drawExecution(random *rand.Rand) execution {
	x := execution{usesPartials: random.IntN(2) == 0}
	if random.IntN(2) == 0 {
		x.options = exec.WithSpillLimits(x.options, random.IntN(1<<random.IntN(8)), random.IntN(1<<random.IntN(8)), 1<<(4+random.IntN(12)))
	}
	return x
}

// drainByPartition drains the sets and then the states of root, each in two ranges of partitions, as the workers of an exchange do.
func (x execution) drainByPartition(p *plan.Plan, root *exec.Executor) error {
	states, sets, err := root.TakePartitions()
	if err != nil {
		return err
	}
	drainRanges := func(drain func(*exec.Executor) error, inputs ...*aggregate.PartitionedGroups) error {
		for _, partitions := range []aggregate.PartitionRange{{End: 20}, {First: 20, End: aggregate.PartitionCount}} {
			var partial queryresult.Partial
			for _, input := range inputs {
				partial = input.AppendRange(partial, partitions)
			}
			merger := exec.NewPartitionExecutor(p, x.options)
			err := merger.Merge(partial)
			if err == nil {
				err = drain(merger)
			}
			if merger.Close(); err != nil {
				return err
			}
		}
		return nil
	}
	err = drainRanges(func(merger *exec.Executor) error {
		if err := merger.DrainSets(); err != nil {
			return err
		}
		partial, err := merger.EncodePartial()
		return cmp.Or(err, root.Merge(partial))
	}, sets)
	if err != nil || len(p.GroupKeys) == 0 {
		return err
	}
	addedStates, _, err := root.TakePartitions()
	if err != nil {
		return err
	}
	return drainRanges(func(merger *exec.Executor) error {
		rows, err := merger.DrainRows()
		return cmp.Or(err, root.MergeRows(rows))
	}, states, addedStates)
}

func (x execution) run(t testing.TB, request plan.Request, files []*testFile) (*queryresult.Result, queryresult.ScanStats, error) {
	var stats queryresult.ScanStats
	request.Now, request.SearchVersion = baseTime+3600e9, cmp.Or(request.SearchVersion, search.Version2)
	p, err := plan.Compile(request)
	if err != nil {
		return nil, stats, err
	}
	if x.editPlan != nil {
		x.editPlan(p)
	}
	root, middle := exec.NewExecutor(p, x.options), exec.NewExecutor(p, x.options)
	defer root.Close()
	defer middle.Close()
	transfer := func(from, to *exec.Executor) error {
		partial, err := from.EncodePartial()
		if err != nil {
			return err
		}
		stats.Add(from.GetStats())
		return to.Merge(partial)
	}
	for _, file := range files {
		if !x.usesPartials {
			err = root.ScanFile(t.Context(), file.footer, file)
		} else {
			leaf := exec.NewExecutor(p, x.options)
			leaf.RestrictRange(middle.GetNeededRange())
			if err = leaf.ScanFile(t.Context(), file.footer, file); err == nil {
				err = transfer(leaf, middle)
			}
			leaf.Close()
		}
		if err != nil {
			return nil, stats, err
		}
	}
	if err := transfer(middle, root); err != nil {
		return nil, stats, err
	}
	stats.Add(root.GetStats())
	if x.usesPartials && p.CanPartition() {
		if err := x.drainByPartition(p, root); err != nil {
			return nil, stats, err
		}
	}
	result, err := root.Finalize()
	return result, stats, err
}

// queryRows returns the JSON rows of a query that must succeed.
func queryRows(t testing.TB, sql string, files ...*testFile) string {
	t.Helper()
	result, _, err := execution{}.run(t, plan.Request{SQL: sql}, files)
	require.NoError(t, err, sql)
	return string(result.Rows)
}

func decodeRows(t testing.TB, text []byte) (rows [][]any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&rows), "%.500s", text)
	return rows
}
