package function

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// An ordered item is a string that sorts by some keys and holds a value: the sort keys, the encoded value, and the offset of that.
// It is not UTF-8, and only aggregates see it.
const (
	// OrderedItem takes the value, and for each key its value, whether it descends and whether NULL is first.
	OrderedItem = "ordered item"
	// ItemValue is DecodeItem.
	ItemValue = "item value"
)

const (
	// ExactKey returns a value that equals only the key of an identical value. A date, an interval or an integer past 64 bits becomes
	// a string that is not UTF-8. That frees the kind Interval for the bits of a whole float such as 7.0, which need no allocation.
	ExactKey = "exact key"
	// ExactValue inverts ExactKey.
	ExactValue = "exact value"

	exactKeyPrefix = "\xff"
)

func registerOrderedItems() {
	register(ExactKey, Function{Signature: "x", evaluate: func(_ *Meter, a []value.Value) value.Value {
		switch v := a[0]; {
		case v.Kind == value.Date || v.Kind == value.Interval || v.Kind == value.Float && v.Text != "":
			return value.NewString(value.ViewString(v.AppendEncoded([]byte(exactKeyPrefix))))
		case v.Kind == value.Float && v.Float() == math.Trunc(v.Float()):
			return value.Value{Kind: value.Interval, Bits: v.Bits}
		}
		return a[0]
	}})
	register(ExactValue, Function{Signature: "x", evaluate: func(_ *Meter, a []value.Value) value.Value {
		if encoded, isEncoded := strings.CutPrefix(a[0].Text, exactKeyPrefix); isEncoded {
			decoded, _ := value.Decode(value.ViewBytes(encoded))
			return decoded
		} else if a[0].Kind == value.Interval {
			return value.Value{Kind: value.Float, Bits: a[0].Bits}
		}
		return a[0]
	}})
	register(OrderedItem, Function{Signature: "x+", AcceptsNull: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		item := make([]byte, 0, 8*len(a)+len(a[0].Text))
		for key := a[1:]; len(key) >= 3; key = key[3:] {
			item = key[0].AppendSortKey(item, value.SortOrder{Descending: key[1].IsTrue(), NullsFirst: key[2].IsTrue()})
		}
		return value.NewString(value.ViewString(binary.BigEndian.AppendUint32(a[0].AppendEncoded(item), uint32(len(item)))))
	}})
	register(ItemValue, Function{Signature: "x", evaluate: func(_ *Meter, a []value.Value) value.Value { return DecodeItem(a[0].Text) }})
}

// DecodeItem returns the value of an ordered item, or NULL if that is malformed.
func DecodeItem(item string) (decoded value.Value) {
	if data, end := value.ViewBytes(item), len(item)-4; end >= 0 {
		decoded, _ = value.Decode(data[min(int(binary.BigEndian.Uint32(data[end:])), end):end])
	}
	return decoded
}
