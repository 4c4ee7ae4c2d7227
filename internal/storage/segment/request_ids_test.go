package segment_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/segmenttest"
)

const day = int64(24 * time.Hour)

func generateRequestID(random *rand.Rand) (id batch.RequestID) {
	binary.LittleEndian.PutUint64(id[:], random.Uint64())
	binary.LittleEndian.PutUint64(id[8:], random.Uint64())
	return id
}

// writeRequests returns the files with the IDs of requests, and with a row at each of rowTimes.
func writeRequests(t testing.TB, requests []segment.RequestQuery, rowTimes ...int64) (files []testFile) {
	var ids segment.RequestIDSet
	for _, request := range requests {
		header := batch.Header{RequestID: request.ID}
		header.SetRequestTimes(batch.RequestTimes{AnchorTime: request.MinAnchorTime, IsTimed: true})
		ids.AddRequest(&header)
	}
	events := make([]batch.Event, len(rowTimes))
	for index, rowTime := range rowTimes {
		events[index] = batch.Event{Time: rowTime, Fields: map[string]any{"message": "text"}}
	}
	data, infos, err := new(segment.Writer).AppendRequests(nil, 1, func(int) (*batch.Batch, int64, error) { return batch.FromEvents(events), 0, nil }, &ids)
	require.NoError(t, err)
	for _, info := range infos {
		files, data = append(files, testFile{data[:info.Size], info}), data[info.Size:]
	}
	return files
}

func TestRequestIDsAreFoundInTheFilesThatOverlapTheirTimes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	var requests []segment.RequestQuery
	for index := range 7000 { // The first bucket has several blocks.
		anchorTime := []int64{day, day, day + random.Int64N(day), random.Int64(), -random.Int64(), math.MinInt64, math.MaxInt64, day}[index%8]
		requests = append(requests, segment.RequestQuery{ID: generateRequestID(random), MinAnchorTime: anchorTime, MaxAnchorTime: anchorTime})
	}
	files := writeRequests(t, requests, day, 2*day)
	require.Len(t, files, 2)
	require.Zero(t, files[1].info.RowCount)
	for _, file := range files {
		info, err := segment.Verify(file.data)
		require.NoError(t, err)
		require.Equal(t, file.info, info)
	}
	isStored := func(query segment.RequestQuery) bool {
		return slices.ContainsFunc(files, func(file testFile) bool { return segmenttest.HasRequestID(t, file.data, file.info, query) })
	}
	for index := 0; index < len(requests); index += 3 {
		query := requests[index]
		require.True(t, isStored(query), "request %d", index)
		unbounded := segment.RequestQuery{ID: query.ID, MinAnchorTime: math.MinInt64, MaxAnchorTime: math.MaxInt64}
		require.True(t, isStored(unbounded), "request %d", index)
		require.False(t, isStored(segment.RequestQuery{ID: query.ID, MinAnchorTime: 3 * day, MaxAnchorTime: 4 * day}), "request %d", index)
		unbounded.ID[index%10] ^= 1
		require.False(t, isStored(unbounded), "request %d", index)
	}
	require.Len(t, files[0].parseFooter(t).AppendRequestBlocks(nil, &requests[0]), 1)
}

func TestRequestIDsTakeAboutTenBytesAndChangeNoRow(t *testing.T) {
	t.Parallel()
	random, requests := rand.New(rand.NewPCG(2, 2)), make([]segment.RequestQuery, 5000)
	for index := range requests {
		requests[index].ID = generateRequestID(random)
	}
	with, without := writeRequests(t, requests, 1, 2)[0], writeRequests(t, nil, 1, 2)[0]
	require.InDelta(t, 9.5, float64(with.info.Size-without.info.Size)/float64(len(requests)), 0.5)
	expected, err := segmenttest.ReadEvents(without.data)
	require.NoError(t, err)
	actual, err := segmenttest.ReadEvents(with.data)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.True(t, bytes.Contains(without.data, []byte("ZSG\x02")), "the previous release reads a file without IDs")

	block := with.parseFooter(t).AppendRequestBlocks(nil, &requests[0])[0]
	with.data[block.Range.Offset+1] ^= 1
	_, err = segment.Verify(with.data)
	require.ErrorIs(t, err, segment.ErrCorrupt)
}

func TestGoldenRequestIDs(t *testing.T) {
	t.Parallel()
	requests := []segment.RequestQuery{{ID: batch.RequestID([]byte("0123456789abcdef"))}, {ID: batch.RequestID{15: 1}, MinAnchorTime: -day, MaxAnchorTime: -day}}
	for index, path := range []string{"testdata/request-ids-v3.parquet", "testdata/rowless-v3.parquet"} {
		if *writeGolden {
			require.NoError(t, os.WriteFile(path, writeRequests(t, requests, 1)[index].data, 0o600))
		}
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		info, err := segment.Verify(data)
		require.NoError(t, err)
		require.EqualValues(t, 1-index, info.RowCount)
		require.True(t, segmenttest.HasRequestID(t, data, info, requests[index]))
		require.False(t, segmenttest.HasRequestID(t, data, info, requests[1-index]))
	}
}

func TestDuckDBSeesNoRequestIDs(t *testing.T) {
	t.Parallel()
	files := writeRequests(t, []segment.RequestQuery{{}, {MinAnchorTime: day}}, 1)
	requireDuckDBEvents(t, []batch.Event{{Time: 1, Fields: map[string]any{"message": "text"}}}, files[0])
	require.Empty(t, queryDuckDB(t, files[1], "FROM FILE"))
}
