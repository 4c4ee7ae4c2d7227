package tokenindex

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/zorvane/zorvane/internal/storage/batch"
	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/segment"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

const (
	// maxBuilderSize is the size of the encoded keys from which a builder takes no further file.
	maxBuilderSize = 4 * TargetPartSize
	// flushedTextSize keeps the pending strings in the processor's cache.
	flushedTextSize = 16 << 10
)

// Builder builds the index of a few files from their contents. The filters in the files cannot serve: at 11 bits per token they would
// leave most files of a large table (journal/token-index.md). The zero value is ready for use.
type Builder struct {
	header Header
	// inputs and runs hold an index for each file, whose only part has the file's number as its name.
	inputs []MergeInput
	runs   [][]byte
	size   int64

	keys      keySet
	collector token.Collector
	decoder   segment.Decoder
	vector    segment.Vector
	chunks    []segment.Chunk
}

// IsFull reports whether b has reached its memory limit.
func (b *Builder) IsFull() bool { return b.size >= maxBuilderSize }

// AddFile adds the file with the given key and footer. readRowGroup returns the bytes of each row group, in order. After an error,
// b is as it was.
func (b *Builder) AddFile(key FileKey, footer *segment.Footer, readRowGroup func(index int) ([]byte, error)) error {
	b.keys.clear()
	b.collector = token.Collector{}
	for _, column := range footer.Columns {
		b.keys.addField(column.Name)
	}
	for index := 0; index < len(footer.RowGroups) && !b.keys.isFull; index++ {
		data, err := readRowGroup(index)
		if err == nil {
			err = b.addRowGroup(footer, index, data)
		}
		if err != nil {
			return err
		}
	}
	b.collector.EmitHashes(b.keys.addHashes)
	part, data, err := b.keys.encodePart(strconv.Itoa(len(b.runs)))
	if errors.Is(err, errTooManyKeys) {
		b.AddUnreadFile(key)
		return nil
	} else if err == nil {
		b.addRun(key, []Part{part}, data)
	}
	return err
}

// AddUnreadFile adds a file that matches every condition.
func (b *Builder) AddUnreadFile(key FileKey) {
	b.header.UnreadFiles = append(b.header.UnreadFiles, uint16(len(b.runs)))
	b.addRun(key, nil, nil)
}

func (b *Builder) addRun(key FileKey, parts []Part, data []byte) {
	b.header.Files, b.inputs = append(b.header.Files, key), append(b.inputs, MergeInput{Parts: parts, FileCount: 1})
	b.runs, b.size = append(b.runs, data), b.size+int64(len(data))
}

func (b *Builder) addRowGroup(footer *segment.Footer, index int, data []byte) error {
	getBytes := func(chunk *segment.Chunk) []byte {
		return data[chunk.Range.Offset-footer.RowGroups[index].Range.Offset:][:chunk.Range.Size]
	}
	b.chunks = footer.AppendAllChunks(b.chunks[:0], index)
	for position := range b.chunks {
		if err := b.addChunk(&b.chunks[position], getBytes(&b.chunks[position])); err != nil {
			return err
		}
	}
	overflow, hasOverflow := footer.GetOverflowChunk(index)
	if !hasOverflow {
		return nil
	}
	return b.decoder.DecodeOverflow(&overflow, getBytes(&overflow), nil, func(columns []batch.Column) {
		for position := range columns {
			b.addFoldedColumn(&columns[position])
		}
	})
}

// addChunk decodes only the distinct strings of chunk, or else its numbers if their bounds do not suffice.
func (b *Builder) addChunk(chunk *segment.Chunk, data []byte) (err error) {
	switch {
	case chunk.Kind.HasDictionary():
		_, err = b.decoder.FindRows(nil, chunk, data, &segment.Search{Match: func(text []byte) bool {
			b.addText(text, chunk.Kind)
			return false
		}})
	case chunk.Kind == batch.KindFloat && chunk.HasBounds:
		b.keys.addNumberRange(chunk.MinFloat, chunk.MaxFloat)
	case chunk.HasBounds && !needsSingleIntegers(chunk.MinInt, chunk.MaxInt):
		b.keys.addNumberRange(truncateToFloat(chunk.MinInt), truncateToFloat(chunk.MaxInt))
	default:
		if err = b.decoder.DecodeChunk(&b.vector, chunk, data, nil); err == nil {
			b.addNumbers(chunk.Kind, b.vector.Ints, b.vector.Floats)
		}
	}
	return err
}

func (b *Builder) addFoldedColumn(column *batch.Column) {
	if b.keys.addField(column.Name); !column.Kind.HasDictionary() {
		b.addNumbers(column.Kind, column.Ints, column.Floats)
		return
	}
	for code := range uint32(column.Dictionary.Len()) {
		b.addText(column.Dictionary.Value(code), column.Kind)
	}
}

func (b *Builder) addNumbers(kind batch.Kind, integers []int64, floats []float64) {
	if kind == batch.KindFloat {
		b.keys.addFloats(floats)
	} else if len(integers) == 0 {
		return
	} else if low, high := slices.Min(integers), slices.Max(integers); needsSingleIntegers(low, high) {
		b.keys.addIntegers(integers)
	} else {
		b.keys.addNumberRange(truncateToFloat(low), truncateToFloat(high))
	}
}

func (b *Builder) addText(text []byte, kind batch.Kind) {
	var pendingSize int
	if kind == batch.KindArray {
		pendingSize = b.collector.AddArray(text)
	} else {
		pendingSize = b.collector.AddString(text)
	}
	if pendingSize >= flushedTextSize {
		b.collector.EmitHashes(b.keys.addHashes)
	}
}

// Finish passes each part of the index to storePart, which sets its Locations, and returns the header. REQUIRES: b has a file.
func (b *Builder) Finish(ctx context.Context, newPartName func() string, storePart func(part *Part, data []byte) error) (*Header, error) {
	b.keys = keySet{}
	readRun := func(_ context.Context, object objstore.Object, _ string, offset, size int64) ([]byte, error) {
		index, err := strconv.Atoi(object.Name)
		return b.runs[index][offset:][:size], err
	}
	for index, count := 0, CountParts(b.size); index < count; index++ {
		part, data, err := MergePart(ctx, readRun, b.inputs, NewPart(newPartName(), index, count))
		if err == nil {
			err = storePart(&part, data)
		}
		if err != nil {
			return nil, err
		}
		b.header.Parts = append(b.header.Parts, part)
	}
	return new(b.header), nil
}
