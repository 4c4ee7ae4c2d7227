package manifest

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	goldenObject = "packs/00000000000000ff-0000000000000009"
	goldenData   = "0102277061636b732f303030303030303030303030303030312d30303030303030303030303030303033230103c8010201610162011801780200640a05d00fe7" +
		"0701000000001e050012dcf91a32277061636b732f303030303030303030303030303030322d3030303030303030303030303030303322010364020161016201" +
		"1801780200640a05a01fe70702000000003205001c730d4b960101277061636b732f303030303030303030303030303030312d30303030303030303030303030" +
		"303033240103c80102016101620118017902c801640a05d00fe70701000000001e05001213c5bde9"
)

// newEntry returns a final pack with one file of each of owners.
func newEntry(number int64, owners ...string) packmeta.Entry {
	pack := &packmeta.Pack{Object: fmt.Sprintf("packs/%016x-%016x", number, 3), Locations: []string{"a", "b"}, Tier: packmeta.TierFinal}
	for _, owner := range owners {
		pack.Segments = append(pack.Segments, packmeta.Segment{
			Tenant: tenant.Ref{ID: owner, Incarnation: 2}, Offset: pack.Size, Size: 100, FooterSize: 10, RowCount: 5, Checksum: uint32(number),
			MinTime: 1000 * number, MaxTime: 1000*number + 999, OldestRevision: 10 * number, NewestRevision: 10*number + 5,
		})
		pack.Size += 100
	}
	return packmeta.Entry{Pack: pack, Revision: 10*number + 8}
}

func TestFormatsMatchGoldenBytes(t *testing.T) {
	entries := []packmeta.Entry{newEntry(1, "x", "y"), newEntry(2, "x")}
	manifest, data, err := Encode(goldenObject, entries)
	require.NoError(t, err)
	require.Equal(t, goldenData, hex.EncodeToString(data))
	value := packmeta.EncodePack(manifest.Pack)
	require.Equal(t, "0104e801000218017802009901000ad00fcf0fa8b96f9100320f18017902004f000500e7079dca3206001305000202c8010f01640f0de41bce", hex.EncodeToString(value))

	pack, err := packmeta.DecodePack(goldenObject, value)
	require.NoError(t, err)
	require.Equal(t, &packmeta.Manifest{PackCount: 2, Sections: []packmeta.Section{
		{FileCount: 2, ByteCount: 200, FirstExpiryRevision: 15}, {FileCount: 1, ByteCount: 100, FirstExpiryRevision: 15},
	}}, pack.Manifest)
	decoded, err := Decode(packmeta.Entry{Pack: pack}, data)
	require.NoError(t, err)
	for _, entry := range entries {
		entry.OriginalRevision = entry.Revision
	}
	require.Equal(t, entries, decoded)
}

func TestDecodeRejectsEveryFlippedBit(t *testing.T) {
	manifest, data, err := Encode(goldenObject, []packmeta.Entry{newEntry(1, "x", "y"), newEntry(2, "x")})
	require.NoError(t, err)
	for bit := range 8 * len(data) {
		corrupt := bytes.Clone(data)
		corrupt[bit/8] ^= 1 << (bit % 8)
		_, err := Decode(manifest, corrupt)
		require.ErrorIs(t, err, ErrCorrupt, "bit %d", bit)
	}
}

func TestEncodeRefusesEntriesThatItWouldChange(t *testing.T) {
	for name, change := range map[string]func(*packmeta.Entry){
		"removed segment":                func(entry *packmeta.Entry) { entry.Removed.Add(0) },
		"stream that is partly hidden":   func(entry *packmeta.Entry) { entry.Removed.Add(0); entry.SoftDeleted.Add(0) },
		"segments out of stream order":   func(entry *packmeta.Entry) { entry.Segments[0].Tenant.ID = "z" },
		"bytes that belong to no file":   func(entry *packmeta.Entry) { entry.Size++ },
		"tier that compaction may merge": func(entry *packmeta.Entry) { entry.Tier = packmeta.TierHour },
		"quarantined record":             func(entry *packmeta.Entry) { entry.Quarantined = []packmeta.QuarantinedRecord{{}} },
	} {
		changed := newEntry(2, "x", "y")
		change(&changed)
		_, _, err := Encode(goldenObject, []packmeta.Entry{newEntry(1, "x"), changed})
		require.Error(t, err, name)
	}
}

// fakeIndex has only manifests.
type fakeIndex map[string]packmeta.Entry

func (fakeIndex) Sync(context.Context) error { return nil }

func (x fakeIndex) GetEntry(object string) (packmeta.Entry, bool) {
	entry, exists := x[object]
	return entry, exists
}

func (x fakeIndex) CloneEntries() *packmeta.EntrySet {
	return &packmeta.EntrySet{ByTier: [packmeta.TierCount]map[string]packmeta.Entry{packmeta.TierManifest: maps.Clone(x)}}
}

func TestObjectSetsMatchTheirSnapshots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, _ := objstoretest.NewStore(2)
		index, manifestByNumber := fakeIndex{}, map[int64]string{}
		loader := NewObjectLoader(index, store)
		var checkPrevious func()
		for range 12 {
			// A new manifest takes over some objects, and the others of their manifests expire.
			var entries []packmeta.Entry
			name := packmeta.NewObjectName(int64(1))
			for _, number := range rapid.SliceOfNDistinct(rapid.Int64Range(1, 40), 1, 8, rapid.ID).Draw(t, "objects") {
				delete(index, manifestByNumber[number])
				entries, manifestByNumber[number] = append(entries, newEntry(number, "x")), name
			}
			manifest, data, err := Encode(name, entries)
			require.NoError(t, err)
			manifest.Locations, err = store.Put(t.Context(), name, data)
			require.NoError(t, err)
			index[name] = manifest
			maps.DeleteFunc(manifestByNumber, func(_ int64, object string) bool { return index[object].Pack == nil })

			set, err := loader.LoadObjects(t.Context())
			require.NoError(t, err)
			require.NoError(t, set.CheckComplete())
			expected, manifestCount := maps.Clone(manifestByNumber), len(index)
			check := func() {
				require.Len(t, slices.Collect(set.Entries(packmeta.TierWriter, packmeta.TierFinal)), len(expected)+manifestCount)
				for number := range int64(41) {
					original := newEntry(number, "x")
					entry, exists := set.GetEntry(original.Object)
					if require.Equal(t, expected[number] != "", exists); exists {
						require.Equal(t, original.ConvertToReplaced(), entry.ConvertToReplaced())
						found, _ := set.FindManifest(original.Object)
						require.Equal(t, expected[number], found.Object)
					}
				}
			}
			if check(); checkPrevious != nil {
				checkPrevious()
			}
			checkPrevious = check
		}
	})
}

func TestLoaderAllocatesItsObjectsOnce(t *testing.T) {
	const manifestCount, packCount = 40, 256
	store, _ := objstoretest.NewStore(1)
	index := fakeIndex{}
	for first := range int64(manifestCount) {
		var entries []packmeta.Entry
		for number := range int64(packCount) {
			entries = append(entries, newEntry(1+first*packCount+number, "x"))
		}
		manifest, data, err := Encode(packmeta.NewObjectName(int64(1)), entries)
		require.NoError(t, err)
		manifest.Locations, err = store.Put(t.Context(), manifest.Object, data)
		require.NoError(t, err)
		index[manifest.Object] = manifest
	}
	loader := NewObjectLoader(index, store)
	_, err := loader.LoadObjects(t.Context())
	require.NoError(t, err)
	require.InEpsilon(t, manifestCount*packCount*48, loader.GetMemorySize(), 0.02)
}
