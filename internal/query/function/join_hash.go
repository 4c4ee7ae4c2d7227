package function

import (
	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/query/value"
)

// JoinHash returns a number that is the same, in every process, for lists of keys that a join finds equal. It is NULL if a key is.
const JoinHash = "join hash"

// joinHashBits is enough to fill two levels of partitions evenly. Each further bit would be stored for every row.
const joinHashBits = 18

func registerJoinHash() {
	register(JoinHash, Function{Signature: "x+", evaluate: func(meter *Meter, keys []value.Value) value.Value {
		var buffer [64]byte
		var hash uint64
		for _, key := range keys {
			meter.Charge(50 + len(key.Text))
			hash = xxh3.HashSeed(key.AsScalar().AppendSortKey(buffer[:0], value.SortOrder{}), hash)
		}
		return value.NewInt(int64(hash >> (64 - joinHashBits)))
	}})
}
