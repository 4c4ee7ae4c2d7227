package batch

// A batch above either limit is stored in several row groups, each with its own copy of the strings that it uses.
const (
	MaxRowGroupRows   = 128 << 10
	MaxRowGroupValues = 6 << 20
)

const (
	// MaxTypicalBytes is above the size of a batch of the largest body, unless flattening has multiplied its values.
	MaxTypicalBytes = 64 << 20
	// MaxTypicalValueCount is the number of values that take MaxTypicalBytes.
	MaxTypicalValueCount = MaxTypicalBytes / valueOverheadBytes
	// ExpandedBytesPerCost converts an expanded size to the bytes of a typical body that take as long to encode.
	ExpandedBytesPerCost = 2
	// rowOverheadBytes covers the time of a row, and the values that order rows with equal times.
	rowOverheadBytes = 32
)

// MeasureExpandedSize returns the bytes that a writer processes to store the batch. It can exceed the size of the body and of the
// record by orders of magnitude, since both hold a value that many rows share only once.
func (b *Batch) MeasureExpandedSize() int {
	size := rowOverheadBytes*b.RowCount + b.measureRepeatedText()
	for index := range b.Columns {
		column := &b.Columns[index]
		size += NameOverheadBytes + len(column.Name) + valueOverheadBytes*len(column.Rows) + len(column.Dictionary.Data)
	}
	return size
}

// measureRepeatedText estimates the bytes of strings that further row groups store again. It assumes that the uses of a string
// are in as many row groups as possible.
func (b *Batch) measureRepeatedText() (size int) {
	valueCount := 0
	for index := range b.Columns {
		valueCount += len(b.Columns[index].Rows)
	}
	maxRepeatCount := uint32((b.RowCount-1)/MaxRowGroupRows + (valueCount-1)/MaxRowGroupValues)
	var useCounts []uint32
	for index := 0; maxRepeatCount > 0 && index < len(b.Columns); index++ {
		column := &b.Columns[index]
		useCounts = resize(useCounts, column.Dictionary.Len())
		clear(useCounts)
		for _, code := range column.Codes {
			if count := useCounts[code]; count > 0 && count <= maxRepeatCount {
				size += len(column.Dictionary.Value(code))
			}
			useCounts[code]++
		}
	}
	return size
}
