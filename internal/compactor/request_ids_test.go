package compactor

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/compactor/compactorclient"
	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
)

// encodeRequest returns the writer's files of a request with anchorTime, of whose events rowCount are left at rowTime.
func encodeRequest(t *testing.T, random *rand.Rand, anchorTime, rowTime int64, rowCount int) (segment.RequestQuery, []Output) {
	var header batch.Header
	binary.LittleEndian.PutUint64(header.RequestID[:], random.Uint64())
	header.SetRequestTimes(batch.RequestTimes{AnchorTime: anchorTime, IsTimed: true})
	outputs, _, err := encodeRecords(batch.AppendRecord(nil, header, batch.FromEvents(slices.Repeat([]batch.Event{{Time: rowTime}}, rowCount))))
	require.NoError(t, err)
	return segment.RequestQuery{ID: header.RequestID, MinAnchorTime: anchorTime, MaxAnchorTime: anchorTime}, outputs
}

func mergeOutputs(t *testing.T, tier packmeta.Tier, files []Output) []Output {
	inputs := make([]loadedInput, len(files))
	for index, file := range files {
		inputs[index] = loadedInput{Input: new(compactorclient.NewInput(0, 0, &file.Segment)), data: slices.Concat(file.parts...)}
	}
	executor := NewExecutor(Config{}, nil, nil, slog.New(slog.DiscardHandler), nil)
	outputs, err := executor.mergeInputs(t.Context(), &arena{pool: &blockPool{}}, &compactorclient.Merge{Tier: tier}, inputs)
	require.NoError(t, err)
	return outputs
}

func requireEachRequestIDOnce(t *testing.T, requests []segment.RequestQuery, files []Output) {
	t.Helper()
	counts := make([]int, len(requests))
	for _, file := range files {
		data := slices.Concat(file.parts...)
		for index, request := range requests {
			if segmenttest.HasRequestID(t, data, segment.Info{MinTime: file.MinTime, MaxTime: file.MaxTime}, request) {
				counts[index]++
			}
		}
	}
	require.Equal(t, slices.Repeat([]int{1}, len(requests)), counts)
}

func TestRequestIDsSurviveEveryTierWhateverBecomesOfTheirRows(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	var requests []segment.RequestQuery
	var files []Output
	for index := range 300 {
		anchorTime := firstMidnight + random.Int64N(3*day)
		rowTime, rowCount := anchorTime, 120
		switch index % 20 {
		case 0: // The request has lost all of its rows.
			anchorTime, rowCount = anchorTime-random.Int64N(9*day), 0
		case 1: // It has lost the row of its anchor time.
			anchorTime -= random.Int64N(9 * day)
		case 2: // It is an outlier.
			anchorTime, rowTime, rowCount = anchorTime+100*day, anchorTime+100*day, 1
		}
		request, outputs := encodeRequest(t, random, anchorTime, rowTime, rowCount)
		requests, files = append(requests, request), append(files, outputs...)
	}
	for tier := packmeta.TierMinute; tier <= packmeta.TierFinal; tier++ {
		files = mergeOutputs(t, tier, files)
		requireEachRequestIDOnce(t, requests, files)
	}
	require.Greater(t, len(files), 3, "each day has a file")
}

func TestRowlessFilesMergeWithEachOtherAndIntoFilesOfTheirTime(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 2))
	first, firstFiles := encodeRequest(t, random, firstMidnight, 0, 0)
	second, secondFiles := encodeRequest(t, random, firstMidnight+1, 0, 0)
	files := mergeOutputs(t, packmeta.TierMinute, slices.Concat(firstFiles, secondFiles))
	require.Len(t, files, 1)
	third, thirdFiles := encodeRequest(t, random, firstMidnight, firstMidnight, 1)
	files = mergeOutputs(t, packmeta.TierHour, slices.Concat(files, thirdFiles))
	require.Len(t, files, 1)
	requireEachRequestIDOnce(t, []segment.RequestQuery{first, second, third}, files)
}
