package exec

import "github.com/zorvane/zorvane/internal/query/value"

// maxRunLength bounds the temporary memory of one run.
const maxRunLength = 16 << 10

// getRunKind returns the kind of the run that holds a value of kind: that kind if it has a typed loop, and otherwise Null.
func getRunKind(kind value.Kind) value.Kind {
	if kind == value.Int || kind == value.Time || kind == value.String {
		return kind
	}
	return value.Null
}

// encodeValues writes the entries as runs of one kind, so that neither side boxes integers and strings.
func (t *valueTable) encodeValues(out *encoder) {
	out.writeCount(len(t.entries))
	for first, last := 0, 0; first < len(t.entries); first = last {
		kind, mark := getRunKind(t.entries[first].kind), out.temporary.getMark()
		for last < min(len(t.entries), first+maxRunLength) && getRunKind(t.entries[last].kind) == kind {
			last++
		}
		out.writeCount(int(kind))
		out.writeCount(last - first - 1)
		switch run := t.entries[first:last]; kind {
		case value.Null:
			for id := first; id < last; id++ {
				out.writeValue(t.getValue(uint32(id)))
			}
		case value.String:
			for _, entry := range run {
				out.writeBytes(value.ViewBytes(t.texts[entry.bits]))
			}
		default:
			numbers := out.temporary.newInts(len(run))
			for index, entry := range run {
				numbers[index] = entry.bits
			}
			out.writeInts(numbers)
		}
		out.temporary.releaseTo(mark)
	}
}

// mergeValues interns the output of encodeValues, and returns the new ID for each encoded ID.
func (t *valueTable) mergeValues(in *decoder) []uint32 {
	ids := in.temporary.newCodes(in.readCount())
	t.reserveTotal(len(ids))
	for rest := ids; len(rest) > 0; {
		kind, mark := value.Kind(in.readIndex(int(value.Error))), in.temporary.getMark()
		run := rest[:in.readIndex(len(rest))+1]
		switch in.require(kind == getRunKind(kind)); kind {
		case value.Null:
			t.internValues(in.temporary, run, func(int) value.Value { return in.readValue() })
		case value.String:
			t.internTexts(run, kind, func(int) string { return value.ViewString(in.readBytes()) })
		default:
			t.internInts(run, in.readInts(len(run)), kind)
		}
		in.temporary.releaseTo(mark)
		rest = rest[len(run):]
	}
	return ids
}

func (t *valueTable) encodePairs(out *encoder) {
	out.writeCount(len(t.entries))
	firsts, seconds := out.temporary.newInts(len(t.entries)), out.temporary.newInts(len(t.entries))
	for id := range firsts {
		first, second := t.getPair(uint32(id))
		firsts[id], seconds[id] = int64(first), int64(second)
		t.meter.Charge(3)
	}
	out.writeInts(firsts)
	out.writeInts(seconds)
}

// mergePairs is mergeValues for pairs, whose halves it translates by firstIDs and secondIDs.
func (t *valueTable) mergePairs(in *decoder, firstIDs, secondIDs []uint32) []uint32 {
	keys := in.readInts(in.readCount())
	for index, second := range in.readInts(len(keys)) {
		in.require(uint64(keys[index]) < uint64(len(firstIDs)) && uint64(second) < uint64(len(secondIDs)))
		keys[index] = packPair(firstIDs[keys[index]], secondIDs[second])
		t.meter.Charge(3)
	}
	ids := in.temporary.newCodes(len(keys))
	t.reserveTotal(len(ids))
	t.internInts(ids, keys, value.Int)
	return ids
}
