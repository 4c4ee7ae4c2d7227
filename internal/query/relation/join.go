package relation

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/value"
)

// hashEntryBytes is the size of an entry of a map to row numbers, with its share of empty slots.
const hashEntryBytes = 40

// maxJoinGrowth bounds the rows of a large join, as a multiple of those of its inputs.
const maxJoinGrowth = 100

// keySeed differs between processes, so that stored values cannot be chosen to collide.
var keySeed = maphash.MakeSeed()

// hashKeys returns a hash of row that is equal for equal keys.
func (b *builder) hashKeys(keys [][]value.Value, row int32) (hash uint64) {
	for _, column := range keys {
		var buffer [64]byte
		b.meter.Charge(50 + len(column[row].Text))
		hash = hash*31 + maphash.Bytes(keySeed, column[row].AsScalar().AppendSortKey(buffer[:0], value.SortOrder{}))
	}
	return hash
}

// joinTables is a hash join. Its rows are in the order of left, followed by the kept rows of right.
func (b *builder) joinTables(input *plan.Input, left, right Table) Table {
	columns := slices.Concat(left.Columns, right.Columns)
	leftKeys, rightKeys := b.evaluateColumns(left, input.LeftKeys), b.evaluateColumns(Table{Columns: columns, RowCount: right.RowCount}, input.RightKeys)
	// firstRows and nextRows chain the rows of right in one bucket. They hold row numbers plus 1, so 0 ends a chain.
	mask := uint64(1)<<bits.Len(uint(right.RowCount)) - 1
	firstRows, nextRows := allocate[int32](b, int(mask+1)), allocate[int32](b, right.RowCount)
	hashes, isMatched := allocate[uint64](b, right.RowCount), allocate[bool](b, right.RowCount)
	for row := int32(right.RowCount) - 1; row >= 0; row-- {
		if !slices.ContainsFunc(rightKeys, func(key []value.Value) bool { return key[row].Kind == value.Null }) {
			hash := b.hashKeys(rightKeys, row)
			hashes[row], nextRows[row], firstRows[hash&mask] = hash, firstRows[hash&mask], row+1
		}
	}
	isMatch := func(leftRow, rightRow int32) bool {
		for index := range leftKeys {
			if !value.IsEqual(leftKeys[index][leftRow], rightKeys[index][rightRow]) {
				return false
			}
		}
		getColumn := func(index int) value.Value {
			if index < len(left.Columns) {
				return columns[index][leftRow]
			}
			return columns[index][rightRow]
		}
		return !slices.ContainsFunc(input.Conditions, func(e *plan.Expression) bool { return !function.ToCondition(b.evaluate(e, getColumn)).IsTrue() })
	}
	var leftRows, rightRows []int32
	addPair := func(leftRow, rightRow int32) {
		leftRows, rightRows = appendRow(b, leftRows, leftRow), appendRow(b, rightRows, rightRow)
	}
	for row := range int32(left.RowCount) {
		pairCount, hash := len(leftRows), b.hashKeys(leftKeys, row)
		for other := firstRows[hash&mask] - 1; other != noRow; other = nextRows[other] - 1 {
			if b.meter.Charge(5); hashes[other] == hash && isMatch(row, other) {
				addPair(row, other)
				isMatched[other] = true
			}
		}
		if input.KeepsLeft && len(leftRows) == pairCount {
			addPair(row, noRow)
		}
	}
	for row := range int32(right.RowCount) {
		if input.KeepsRight && !isMatched[row] {
			addPair(noRow, row)
		}
	}
	joined := Table{Columns: append(b.selectRows(left.Columns, leftRows), b.selectRows(right.Columns, rightRows)...), RowCount: len(leftRows)}
	if left.Counts != nil || right.Counts != nil {
		joined.Counts = b.multiplyCounts(left, right, leftRows, rightRows)
	}
	return joined
}

// getCount returns the number of rows that row, which may be noRow, stands for.
func (t *Table) getCount(row int32) int64 {
	if t.Counts == nil || row == noRow {
		return 1
	}
	return t.Counts[row].Bits
}

// multiplyCounts returns the count of each pair of rows. It refuses a join on keys with so few values that it would run until the timeout.
func (b *builder) multiplyCounts(left, right Table, leftRows, rightRows []int32) []value.Value {
	var inputCount, outputCount float64
	for _, table := range []*Table{&left, &right} {
		for row := range int32(table.RowCount) {
			inputCount += float64(table.getCount(row))
		}
	}
	counts := allocate[value.Value](b, len(leftRows))
	for index := range counts {
		leftCount, rightCount := left.getCount(leftRows[index]), right.getCount(rightRows[index])
		counts[index], outputCount = value.NewInt(leftCount*rightCount), outputCount+float64(leftCount)*float64(rightCount)
		b.meter.Charge(5)
	}
	if outputCount > max(plan.MaxIntermediateRows, maxJoinGrowth*inputCount) {
		abortOnError(apierror.New(apierror.Invalid, "result_too_large",
			"a join has more than the limit of %d rows, and more than %d times as many as its inputs: join on keys with more values", plan.MaxIntermediateRows, maxJoinGrowth))
	}
	return counts
}
