package manifest

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
)

// objectID is the two numbers in the name of a pack.
type objectID struct{ random, lease uint64 }

const (
	hexDigitCount  = 16
	objectNameSize = len(packmeta.PackObjectPrefix) + 2*hexDigitCount + 1
)

func parseObjectID(object string) (id objectID, isValid bool) {
	if len(object) != objectNameSize {
		return id, false
	}
	id.random, _ = strconv.ParseUint(object[len(packmeta.PackObjectPrefix):][:hexDigitCount], 16, 64)
	id.lease, _ = strconv.ParseUint(object[objectNameSize-hexDigitCount:], 16, 64)
	return id, string(id.appendName(make([]byte, 0, objectNameSize))) == object
}

func (id objectID) appendName(b []byte) []byte {
	var number [8]byte
	b = hex.AppendEncode(append(b, packmeta.PackObjectPrefix...), binary.BigEndian.AppendUint64(number[:0], id.random))
	return hex.AppendEncode(append(b, '-'), binary.BigEndian.AppendUint64(number[:0], id.lease))
}

func (id objectID) compare(other objectID) int {
	if id.random != other.random {
		return cmp.Compare(id.random, other.random)
	}
	return cmp.Compare(id.lease, other.lease)
}

// sealedObject is what maintenance needs of a sealed entry. It has 48 bytes and no pointer, because 400 days at full size have 25 million.
type sealedObject struct {
	id             objectID
	size, revision int64
	checksum       uint32
	// manifest is a key of ObjectSet.manifests, and locations an index of ObjectSet.locationLists.
	manifest, locations uint32
}

// ObjectSet is every object that one snapshot references, directly or through a manifest. It is immutable.
type ObjectSet struct {
	entries *packmeta.EntrySet
	// manifests names the snapshot's manifests that were read.
	manifests map[uint32]string
	// Each run is sorted by ID. An element counts only if its manifest is in manifests.
	runs          [][]sealedObject
	locationLists [][]string
	failures      map[string]error
}

// GetSnapshot returns the revision of the last transaction that the set reflects.
func (s *ObjectSet) GetSnapshot() int64 { return s.entries.Snapshot }

// CheckComplete returns an error if a manifest could not be read. Any object may then be referenced.
func (s *ObjectSet) CheckComplete() error {
	var example error
	for _, err := range s.failures {
		if example == nil || errors.Is(example, errNotRead) {
			example = err
		}
	}
	if example == nil {
		return nil
	}
	return fmt.Errorf("%d manifests of sealed history are unreadable, so no object counts as an orphan: %w", len(s.failures), example)
}

func (s *ObjectSet) findSealed(object string) *sealedObject {
	id, isValid := parseObjectID(object)
	if !isValid {
		return nil
	}
	for _, run := range s.runs {
		index, _ := slices.BinarySearchFunc(run, id, func(sealed sealedObject, id objectID) int { return sealed.id.compare(id) })
		for ; index < len(run) && run[index].id == id; index++ {
			if s.manifests[run[index].manifest] != "" {
				return &run[index]
			}
		}
	}
	return nil
}

// convertToEntry describes the whole object as one segment of no tenant.
func (s *ObjectSet) convertToEntry(object string, sealed *sealedObject) packmeta.Entry {
	return packmeta.Entry{Revision: sealed.revision, Pack: &packmeta.Pack{
		Object: object, Locations: s.locationLists[sealed.locations], Size: sealed.size, Tier: packmeta.TierFinal,
		Segments: []packmeta.Segment{{Size: sealed.size, Checksum: sealed.checksum}},
	}}
}

// GetEntry returns the entry of object. That of a sealed pack has one segment of no tenant, with the checksum of the whole object.
func (s *ObjectSet) GetEntry(object string) (packmeta.Entry, bool) {
	for _, entries := range s.entries.ByTier {
		if entry, exists := entries[object]; exists {
			return entry, true
		}
	}
	if sealed := s.findSealed(object); sealed != nil {
		return s.convertToEntry(object, sealed), true
	}
	return packmeta.Entry{}, false
}

// FindManifest returns the entry of the manifest in which object is sealed.
func (s *ObjectSet) FindManifest(object string) (manifest packmeta.Entry, isSealed bool) {
	if sealed := s.findSealed(object); sealed != nil {
		manifest, isSealed = s.entries.ByTier[packmeta.TierManifest][s.manifests[sealed.manifest]]
	}
	return manifest, isSealed
}

// Entries iterates over the results of GetEntry in the tiers first to last. The final tier includes manifests, sealed packs and usage objects.
func (s *ObjectSet) Entries(first, last packmeta.Tier) iter.Seq[packmeta.Entry] {
	if last == packmeta.TierFinal {
		last = packmeta.TierCount - 1
	}
	return func(yield func(packmeta.Entry) bool) {
		for _, entries := range s.entries.ByTier[first : last+1] {
			for _, entry := range entries {
				if !yield(entry) {
					return
				}
			}
		}
		if first > packmeta.TierFinal || last < packmeta.TierFinal {
			return
		}
		name := make([]byte, 0, objectNameSize)
		for _, run := range s.runs {
			for index := range run {
				if sealed := &run[index]; s.manifests[sealed.manifest] != "" && !yield(s.convertToEntry(string(sealed.id.appendName(name)), sealed)) {
					return
				}
			}
		}
	}
}
