package packmeta

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/metadata/internal/frame"
	"github.com/zorvane/zorvane/internal/tenant"
)

const goldenObject = "packs/0123456789abcdef-000000000000002a"

func newGoldenPack() *Pack {
	acme := tenant.Ref{ID: "acme", Incarnation: 7}
	return &Pack{
		Object: goldenObject, Locations: []string{"a", "b"}, Size: 9000, Tier: TierMinute,
		Segments: []Segment{
			{Tenant: acme, Table: tenant.Logs, Checksum: 0xdeadbeef, Size: 5000, FooterSize: 300, RowCount: 250, MinTime: 1e18, MaxTime: 1e18 + 5e9},
			{
				Tenant: acme, Table: tenant.Events, RewriteCount: 1, Checksum: 1, Offset: 5000, Size: 3000, FooterSize: 200, RowCount: 1,
				MinTime: math.MinInt64, MaxTime: math.MaxInt64, OldestRevision: 40, NewestRevision: 41,
			},
		},
		Quarantined: []QuarantinedRecord{{Partition: 3, QueueOffset: 17, Offset: 8000, Size: 1000, Checksum: 2, Reason: "bad header"}},
	}
}

func TestEntryFormatsMatchGoldenBytes(t *testing.T) {
	const (
		goldenPack = "0101a846020161016202080461636d6507008827ac02fa018080a0f6f4acdbe01b80e497d012efbeadde" +
			"1200b817c801018080e0898bd3a49fe401ffffffffffffffffff01010000000152010100000311c03ee807020000000a626164206865616465725391c295"
		goldenItemSet = "0101037b01f74fc9ae"
		goldenGarbage = "0101277061636b732f303132333435363738396162636465662d30303030303030303030303030303261ac02450fc3c8"
	)
	items := ItemSet{0b1110, 1 << 63}
	objects := []ReplacedObject{{Object: goldenObject, AddedRevision: 300}}
	require.Equal(t, []string{goldenPack, goldenItemSet, goldenGarbage}, []string{
		hex.EncodeToString(EncodePack(newGoldenPack())), hex.EncodeToString(EncodeRemovedItems(items, nil)), hex.EncodeToString(EncodeReplacedObjects(objects, nil)),
	})
	require.Equal(t, "0101037b0100000102259f2c6b", hex.EncodeToString(EncodeRemovedItems(items, ItemSet{0b0110})))

	pack, err := DecodePack(goldenObject, EncodePack(newGoldenPack()))
	require.NoError(t, err)
	require.Equal(t, newGoldenPack(), pack)
	decodedObjects, _, err := DecodeReplacedObjects(EncodeReplacedObjects(objects, nil))
	require.NoError(t, err)
	require.Equal(t, objects, decodedObjects)

	objects = append(objects, ReplacedObject{Object: goldenObject, AddedRevision: 301, Locations: []string{"a", "bc"}})
	decodedObjects, _, err = DecodeReplacedObjects(EncodeReplacedObjects(objects, nil))
	require.NoError(t, err)
	require.Equal(t, objects, decodedObjects)

	objects[0].Size, objects[0].Checksum = 300, 0x01020304
	for _, checksummed := range [][]ReplacedObject{objects, objects[:1]} {
		decodedObjects, _, err = DecodeReplacedObjects(EncodeReplacedObjects(checksummed, nil))
		require.NoError(t, err)
		require.Equal(t, checksummed, decodedObjects)
	}
}

func TestDecodePackRejectsCorruption(t *testing.T) {
	value := EncodePack(newGoldenPack())
	for index := range value {
		_, err := DecodePack(goldenObject, value[:index])
		require.ErrorIs(t, err, ErrCorruptEntry)
		value[index] ^= 4
		_, err = DecodePack(goldenObject, value)
		require.ErrorIs(t, err, ErrCorruptEntry)
		value[index] ^= 4
	}
}

// FuzzDecodeEntryValues adds a valid checksum, so that the input reaches the field decoders.
func FuzzDecodeEntryValues(f *testing.F) {
	value := EncodePack(newGoldenPack())
	f.Add(value[:len(value)-frame.ChecksumSize])
	f.Add([]byte{frame.Version, 0xff, 0xff, 0xff, 0xff, 0x0f, 0x01})
	f.Fuzz(func(t *testing.T, body []byte) {
		value := frame.AppendChecksum(body)
		_, _, _ = DecodeRemovedItems(value)
		_, _, _ = DecodeReplacedObjects(value)
		if pack, err := DecodePack(goldenObject, value); err == nil {
			require.NoError(t, pack.Validate())
		}
	})
}

func TestItemSetRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		items := rapid.SliceOfDistinct(rapid.IntRange(0, 300), rapid.ID).Draw(t, "items")
		var set, softDeleted ItemSet
		for _, item := range items {
			if set.Add(item); rapid.Bool().Draw(t, "is held") {
				softDeleted.Add(item)
			}
		}
		decoded, decodedSoftDeleted, err := DecodeRemovedItems(EncodeRemovedItems(set, softDeleted))
		require.NoError(t, err)
		require.Equal(t, set, decoded)
		require.Equal(t, softDeleted, decodedSoftDeleted)
		require.Equal(t, len(items), decoded.Count())
	})
}

func TestObjectNameCarriesLease(t *testing.T) {
	lease, err := ParseObjectLease(NewObjectName(int64(42)))
	require.NoError(t, err)
	require.EqualValues(t, 42, lease)
	for _, name := range []string{"", "packs/", "backups/0123456789abcdef-000000000000002a", goldenObject + "0"} {
		_, err := ParseObjectLease(name)
		require.ErrorIs(t, err, ErrForeignObject)
	}
}
