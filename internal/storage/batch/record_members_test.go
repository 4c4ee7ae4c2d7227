package batch

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGoldenRecordWithMembers(t *testing.T) {
	const path = "testdata/record-v4.bin"
	header := goldenHeader
	header.ReceiptTime, header.EventIDField, header.UntimedRows = 1_799_380_801_000_000_002, "unique", RowSet{0, 0b101}
	header.ExpandedBytes, header.HasContentKeys, header.ContentKeyExcludedRows = 24467, true, RowSet{0b11}
	header.Members = Members{}.Append(250, []byte("text")).AppendUint(251, 300).Append(252, nil)
	if *updateGolden {
		require.NoError(t, os.WriteFile(path, AppendRecord(nil, header, FromEvents(newGoldenEvents())), 0o644))
	}
	checkGoldenRecord(t, path, header)
}

func TestOnlyMembersSelectVersion4(t *testing.T) {
	events, members := FromEvents(newGoldenEvents()), Members{}.AppendUint(250, 1)
	for _, test := range []struct {
		header  Header
		version byte
	}{
		{Header{}, 2},
		{Header{EventIDField: "unique", HasContentKeys: true}, 3},
		{Header{Members: members}, 4},
		{Header{Members: members, EventIDField: "unique"}, 4},
		{Header{Members: members, EventIDField: "unique", HasContentKeys: true}, 4},
	} {
		encoded := AppendRecord(nil, test.header, events)
		require.Equal(t, test.version, encoded[0])
		header, err := DecodeHeader(encoded)
		require.NoError(t, err)
		clear(encoded)
		require.Equal(t, test.header.Members, header.Members)
		require.Equal(t, test.header.HasContentKeys, header.HasContentKeys)
	}
}

func TestMembersAreFoundByTag(t *testing.T) {
	members := Members{}.Append(250, []byte{251, 1, 7}).AppendUint(251, math.MaxUint64).Append(252, nil)
	require.Equal(t, uint64(math.MaxUint64), members.GetUint(251))
	require.Zero(t, members.GetUint(253))
	value, isPresent := members.Get(252)
	require.True(t, isPresent)
	require.Empty(t, value)
	_, isPresent = members.Get(253)
	require.False(t, isPresent)
}

func TestTruncatedMemberIsRejected(t *testing.T) {
	members := Members{}.Append(250, []byte("text"))
	for length := 1; length < len(members); length++ {
		_, err := DecodeHeader(AppendRecord(nil, Header{Members: members[:length]}, &Batch{}))
		require.ErrorIs(t, err, ErrCorruptRecord)
	}
}
