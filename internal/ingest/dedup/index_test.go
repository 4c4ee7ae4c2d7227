package dedup

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/dedup/dedupclient"
	"github.com/zorvane/zorvane/internal/queue"
)

func newRequestID(number uint64) (id [16]byte) {
	source := rand.NewPCG(number, 1)
	binary.LittleEndian.PutUint64(id[:], source.Uint64())
	binary.LittleEndian.PutUint64(id[8:], source.Uint64())
	return id
}

func TestClaimRecordGolden(t *testing.T) {
	claims := []dedupclient.Claim{{RequestID: [16]byte{0: 0xaa, 15: 0xbb}, Location: dedupclient.Location{Partition: 7, Offset: 258}}}
	const golden = "01" + "aa0000000000000000000000000000bb" + "07000000" + "0201000000000000"
	encoded := dedupclient.EncodeClaims(claims)
	require.Equal(t, golden, hex.EncodeToString(encoded))
	decoded, err := dedupclient.DecodeClaims(nil, encoded)
	require.NoError(t, err)
	require.Equal(t, claims, decoded)
	for _, invalid := range [][]byte{nil, encoded[:9], {2}} {
		_, err := dedupclient.DecodeClaims(nil, invalid)
		require.Error(t, err)
	}
}

func TestIndexReturnsTheOldestUnexpiredClaim(t *testing.T) {
	const recordCount, claimsPerRecord, requestCount = 400, 1000, 150_000
	random := rand.New(rand.NewPCG(1, 2))
	x := index{spillDirectory: t.TempDir()}
	defer x.clear()
	logged := map[[16]byte][]dedupclient.Location{} // Offset is the offset in the claim log.
	for offset := range uint64(recordCount) {
		claims := make([]dedupclient.Claim, claimsPerRecord)
		for i := range claims {
			claims[i] = dedupclient.Claim{RequestID: newRequestID(random.Uint64N(requestCount)), Location: dedupclient.Location{Partition: uint32(i + 1), Offset: offset}}
			logged[claims[i].RequestID] = append(logged[claims[i].RequestID], claims[i].Location)
		}
		require.NoError(t, x.insert(1, claims, queue.Position{Offset: offset + 1}))
	}
	require.NotNil(t, x.tables[len(x.tables)-2].file)
	for _, trimOffset := range []uint64{0, 123, 390, recordCount} {
		x.expire(dedupclient.Location{Partition: 1, Offset: trimOffset}, func(uint32) bool { return false })
		for id, locations := range logged {
			for len(locations) > 0 && locations[0].Offset < trimOffset {
				locations = locations[1:]
			}
			var winners [1]dedupclient.Claim
			unknown, err := x.findWinners([]dedupclient.Claim{{RequestID: id}}, winners[:], []int{0}, dedupclient.Location{})
			actual, isFound := winners[0].Location, len(unknown) == 0
			if err != nil || isFound != (len(locations) > 0) || isFound && actual != locations[0] {
				t.Fatalf("request %x after a trim to %d: found %v %v %v, expected the first of %v", id, trimOffset, isFound, actual, err, locations)
			}
		}
	}
	require.Zero(t, x.countClaims())
}

// BenchmarkIndex looks up and inserts new requests, as a deduplicator does. With
// -benchtime 45000x it builds one of 8 shards after an hour of 100,000 requests/s.
func BenchmarkIndex(b *testing.B) {
	x := index{spillDirectory: b.TempDir()}
	defer x.clear()
	claims, winners := make([]dedupclient.Claim, 1000), make([]dedupclient.Claim, 1000)
	for offset := uint64(0); b.Loop(); offset++ {
		for i := range claims {
			claims[i] = dedupclient.Claim{RequestID: newRequestID(offset*1000 + uint64(i)), Location: dedupclient.Location{Partition: 1}}
		}
		_, err := x.findWinners(claims, winners, listIndexes(len(claims)), dedupclient.Location{})
		require.NoError(b, errors.Join(err, x.insert(1, claims, queue.Position{Offset: offset + 1})))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(x.countClaims()), "ns/claim")
}
