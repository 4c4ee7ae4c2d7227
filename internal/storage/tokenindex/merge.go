package tokenindex

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
)

const (
	// mergeReadPageCount is the number of pages in one read of an input: 4 MiB, which is all that a step of 16 inputs needs.
	mergeReadPageCount = 1088
	// mergeBatchSize is the number of decoded postings per input. A batch of all inputs is sorted within the second-level cache.
	mergeBatchSize = 2048
)

// MergeInput is one index of a merge. The files of the output are those of the inputs in order, without the dropped ones.
type MergeInput struct {
	// Parts are those of the index that overlap the output's part, in order.
	Parts     []Part
	FileCount int
	// DroppedFiles is sorted.
	DroppedFiles []uint16
}

// InputError is an error that one input of a merge caused.
type InputError struct {
	// Index is the position of the input in the arguments of [MergePart].
	Index int
	Err   error
}

// Error implements error.
func (e *InputError) Error() string { return fmt.Sprintf("input %d: %v", e.Index, e.Err) }

// Unwrap returns the cause.
func (e *InputError) Unwrap() error { return e.Err }

// mergeCursor yields the postings of one input within the output's range, with the output's file numbers.
type mergeCursor struct {
	output *Part
	// parts[0] is being read, from nextPage on.
	parts    []Part
	nextPage int
	pages    []byte
	decoder  pageDecoder
	// fileNumbers is -1 for a dropped file.
	fileNumbers []int32
	// postings holds whole lists. It is empty after fill only at the end of the input.
	postings []posting
}

// fill decodes pages until c has mergeBatchSize postings, or the input ends.
func (c *mergeCursor) fill(ctx context.Context, read ReadFunc) (err error) {
	for len(c.postings) < mergeBatchSize {
		if err := c.readPages(ctx, read); err != nil || len(c.pages) == 0 {
			return err
		}
		length := len(c.postings)
		if c.postings, err = c.decoder.appendPostings(c.postings, c.pages); err != nil {
			return err
		}
		for _, element := range c.postings[length:] {
			if key, file := element.getKey(), c.fileNumbers[element.getFile()]; file >= 0 && key >= c.output.FirstKey && key < c.output.EndKey {
				c.postings[length] = newPosting(key, int(file))
				length++
			}
		}
		c.postings, c.pages = c.postings[:length], c.pages[pageSize:]
	}
	return nil
}

// readPages leaves c.pages empty only at the end of the input.
func (c *mergeCursor) readPages(ctx context.Context, read ReadFunc) (err error) {
	for len(c.pages) == 0 && len(c.parts) > 0 && err == nil {
		start, end := c.parts[0].findPages(c.output.FirstKey, c.output.EndKey-1)
		if start = max(start, c.nextPage); start >= end {
			c.parts, c.nextPage = c.parts[1:], 0
			continue
		}
		c.nextPage = min(end, start+mergeReadPageCount)
		c.pages, err = c.parts[0].readPages(ctx, read, start, c.nextPage)
	}
	return err
}

// MergePart returns the description and the bytes of output, which is from [NewPart], in the merge of inputs. An error of reading
// is an *InputError.
func MergePart(ctx context.Context, read ReadFunc, inputs []MergeInput, output Part) (Part, []byte, error) {
	cursors, fileCount, inputSize := make([]*mergeCursor, len(inputs)), 0, int64(0)
	for index, input := range inputs {
		cursor := &mergeCursor{output: &output, parts: input.Parts, decoder: pageDecoder{fileCount: input.FileCount}}
		for file := range input.FileCount {
			if _, isDropped := slices.BinarySearch(input.DroppedFiles, uint16(file)); isDropped {
				cursor.fileNumbers = append(cursor.fileNumbers, -1)
			} else {
				cursor.fileNumbers, fileCount = append(cursor.fileNumbers, int32(fileCount)), fileCount+1
			}
		}
		for _, part := range input.Parts {
			start, end := part.findPages(output.FirstKey, output.EndKey-1)
			inputSize += int64(end-start) * pageSize
		}
		cursors[index] = cursor
	}
	if fileCount > MaxFileCount {
		return Part{}, nil, fmt.Errorf("the merge has %d files, above the limit of %d", fileCount, MaxFileCount)
	}
	writer := newPartWriter(output, fileCount, inputSize+inputSize/16)
	var batch, scratch []posting
	for ctx.Err() == nil {
		// Every input has decoded all its postings from first to last.
		first, last := endKey, endKey
		for index, cursor := range cursors {
			if err := cursor.fill(ctx, read); err != nil {
				return Part{}, nil, &InputError{Index: index, Err: err}
			} else if length := len(cursor.postings); length > 0 {
				first, last = min(first, cursor.postings[0].getKey()), min(last, cursor.postings[length-1].getKey())
			}
		}
		if first == endKey {
			part, data := writer.finishPart()
			return part, data, nil
		}
		batch = batch[:0]
		base := newPosting(first, 0)
		for _, cursor := range cursors {
			length, _ := slices.BinarySearch(cursor.postings, newPosting(last+1, 0))
			for _, element := range cursor.postings[:length] {
				batch = append(batch, element-base)
			}
			cursor.postings = slices.Delete(cursor.postings, 0, length)
		}
		// The sort is stable and the inputs' files ascend, so the bits of the key suffice.
		batch, scratch = sortByBits(batch, scratch, fileBits, fileBits+bits.Len64(uint64(last-first)))
		for index := range batch {
			batch[index] += base
		}
		if err := writer.writePostings(batch); err != nil {
			return Part{}, nil, err
		}
	}
	return Part{}, nil, ctx.Err()
}
