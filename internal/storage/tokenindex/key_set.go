package tokenindex

import (
	"errors"
	"slices"
)

const (
	// The high bits of a key select its shard, which holds the others. The shard of a usual file is sorted within the second-level cache.
	shardBits, shardKeyBits = 8, keyBits - shardBits
	// A shard drops its duplicates at maxShardLength, and may then have maxShardKeyCount keys. So a file has at most 67 million
	// distinct keys, which take at most 384 MiB.
	maxShardKeyCount, maxShardLength = 256 << 10, 384 << 10
)

var errTooManyKeys = errors.New("the file has too many distinct tokens")

// keySet collects the keys of one file. The zero value is empty.
type keySet struct {
	shards  [1 << shardBits][]uint32
	scratch []uint32
	// isFull is set once a key was dropped.
	isFull bool
}

func (s *keySet) clear() {
	for index := range s.shards {
		s.shards[index] = s.shards[index][:0]
	}
	s.isFull = false
}

func (s *keySet) addHashes(hashes ...uint64) {
	for _, hash := range hashes {
		key := newKey(hash)
		shard := &s.shards[key>>shardKeyBits]
		if *shard = append(*shard, uint32(key)&(1<<shardKeyBits-1)); len(*shard) == maxShardLength {
			if s.sortShard(shard); len(*shard) > maxShardKeyCount {
				*shard, s.isFull = (*shard)[:0], true
			}
		}
	}
}

// sortShard also removes duplicates.
func (s *keySet) sortShard(shard *[]uint32) {
	*shard, s.scratch = sortByBits(*shard, s.scratch, 0, shardKeyBits)
	*shard = slices.Compact(*shard)
}

// encodePart returns the only part of an index of one file with the keys of s.
func (s *keySet) encodePart(name string) (Part, []byte, error) {
	if s.isFull {
		return Part{}, nil, errTooManyKeys
	}
	keyCount := 0
	for index := range s.shards {
		s.sortShard(&s.shards[index])
		keyCount += len(s.shards[index])
	}
	bitsPerKey := int(chooseRiceParameter(uint64(endKey), uint64(keyCount+1))) + 4
	writer := newPartWriter(NewPart(name, 0, 1), 1, int64(keyCount*bitsPerKey/8+pageSize))
	var postings []posting
	for index, shard := range s.shards {
		postings = postings[:0]
		for _, lowBits := range shard {
			postings = append(postings, newPosting(Key(index)<<shardKeyBits|Key(lowBits), 0))
		}
		if err := writer.writePostings(postings); err != nil {
			return Part{}, nil, err
		}
	}
	part, data := writer.finishPart()
	return part, data, nil
}
