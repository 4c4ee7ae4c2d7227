package segment_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
	"github.com/zorvane/zorvane/internal/tenant"
	"github.com/zorvane/zorvane/internal/tools/workload"
)

const clusteredEventCount, clusteredGroupCount = 300_000, 3

// writeSourceFiles returns fresh and compact files of 90 sources, each with 9 attributes. An event's fields follow from its "id".
func writeSourceFiles(t *testing.T, getTime func(id int) int64) (files []testFile) {
	builder := batch.NewBuilder()
	for id := range clusteredEventCount {
		builder.SetInt(builder.MustField("id"), int64(id))
		for name, value := range listSourceFields(id) {
			builder.SetString(builder.MustField(name), []byte(value))
		}
		require.NoError(t, builder.EndRow(getTime(id)))
		if id >= 100_000 && id%20_000 == 19_999 {
			rows, err := builder.Finish()
			require.NoError(t, err)
			files, builder = append(files, writeFile(t, new(segment.Writer), rows)), batch.NewBuilder()
		}
	}
	return files
}

var sourceFields = func() (sources [91 * 7]map[string]string) {
	for index := range sources {
		sources[index] = map[string]string{"customer": fmt.Sprint("customer", index%7)}
		if source := index / 7; source < 90 { // The others lack the keys.
			sources[index]["instance"] = fmt.Sprint("instance", source)
			for attribute := range 9 {
				sources[index][fmt.Sprint("attribute", attribute)] = fmt.Sprint("value", source%(2+attribute))
			}
		}
	}
	return sources
}()

func listSourceFields(id int) map[string]string {
	return sourceFields[rand.NewPCG(uint64(id), 1).Uint64()%uint64(len(sourceFields))]
}

// requireSourceEvents checks each event of file, and returns the row groups that have each value of the field name.
func requireSourceEvents(t *testing.T, file testFile, getTime func(id int) int64, name string) map[string][]int {
	isSeen, rowGroups, rowGroup := make([]bool, clusteredEventCount), map[string][]int{}, 0
	_, err := segment.DecodeFile(file.data, func(rows *batch.Batch) {
		for _, event := range rows.Events() {
			id := int(event.Fields["id"].(int64))
			expected := listSourceFields(id)
			isEqual := !isSeen[id] && event.Time == getTime(id) && len(event.Fields) == len(expected)+1
			for name, value := range expected {
				isEqual = isEqual && event.Fields[name] == value
			}
			if isSeen[id] = true; !isEqual {
				t.Fatalf("event %v is repeated, or differs from %v", event, expected)
			}
			rowGroups[expected[name]] = slices.Compact(append(rowGroups[expected[name]], rowGroup))
		}
		rowGroup++
	})
	require.NoError(t, err)
	require.EqualValues(t, clusteredEventCount, file.info.RowCount)
	return rowGroups
}

func TestMergeClustersRowsByLearnedOrNamedKeys(t *testing.T) {
	t.Parallel()
	getTime := func(id int) int64 { return 1_800_000_000e9 + int64(id)*1001 }
	files := writeSourceFiles(t, getTime)
	for name, options := range map[string]segment.MergeOptions{"instance": {}, "customer": {ClusterBy: []string{"absent", "customer"}}} {
		file, _ := mergeFiles(t, options, files...)
		footer, splitCount := file.parseFooter(t), 0
		require.Len(t, footer.RowGroups, clusteredGroupCount)
		for value, rowGroups := range requireSourceEvents(t, file, getTime, name) {
			splitCount += len(rowGroups) - 1
			for _, hash := range token.AppendHashes(nil, []byte(value)) {
				for _, rowGroup := range rowGroups {
					require.True(t, footer.AppendChunks(nil, rowGroup, name)[0].Filter.MayContain(hash), value)
				}
			}
		}
		require.Less(t, splitCount, clusteredGroupCount, name)

		again, result := mergeFiles(t, options, file)
		require.EqualValues(t, clusteredEventCount, result.CopiedRowCount)
		require.Equal(t, file.info, again.info)
	}
}

func TestMergeSortsUnorderedBackfillIntoRowGroups(t *testing.T) {
	t.Parallel()
	const month = int64(30 * 24 * time.Hour)
	getTime := func(id int) int64 {
		if id%1000 == 0 {
			return int64(id) // An outlier.
		}
		return 1_800_000_000e9 + int64(rand.NewPCG(uint64(id), 2).Uint64()>>1)%month
	}
	file := compactFiles(t, writeSourceFiles(t, getTime)...)
	requireSourceEvents(t, file, getTime, "instance")
	require.Len(t, file.parseFooter(t).RowGroups, clusteredGroupCount+1)
	for _, group := range file.parseFooter(t).RowGroups {
		require.Less(t, group.MaxTime-group.MinTime, month/clusteredGroupCount*21/20)
	}
}

func TestMergeGroupsLongLinesByTemplate(t *testing.T) {
	t.Parallel()
	templates := []string{"order %d was accepted by the payment provider, request %016x", "cache lookup %d missed every tier of the hierarchy, key %016x"}
	events := generateEvents(3000, func(index int) map[string]any {
		return map[string]any{"text": fmt.Sprintf(templates[index%2], index, uint64(index)*0x9e3779b97f4a7c15)}
	})
	file := compactFiles(t, writeEvents(t, events))
	requireEvents(t, events, file)
	lines := readField(t, new(segment.Decoder), file, "text", nil, len(events))
	require.Len(t, slices.CompactFunc(lines, func(left, right any) bool { return left.(string)[0] == right.(string)[0] }), len(templates))
	requireDuckDBEvents(t, events, file)
}

func TestMergeLearnsTheSameKeysFromSortedInputs(t *testing.T) {
	t.Parallel()
	batches := generateBatches(t, workload.Config{Seed: 1, Shape: workload.Journald}, tenant.Logs, 1000)
	file, _ := mergeFiles(t, segment.MergeOptions{}, writeFile(t, new(segment.Writer), batches...))
	var programs []string
	_, err := segment.DecodeFile(file.data, func(rows *batch.Batch) {
		column := rows.Columns[slices.IndexFunc(rows.Columns, func(column batch.Column) bool { return column.Name == "SYSLOG_IDENTIFIER" })]
		for _, code := range slices.Compact(slices.Clone(column.Codes)) {
			programs = append(programs, string(column.Dictionary.Value(code)))
		}
	})
	require.NoError(t, err)
	require.Less(t, len(programs), 7+len(file.parseFooter(t).RowGroups), "each of 7 programs is one run of rows")
}
