package segment

import (
	"errors"
	"slices"
	"time"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// ErrNoRows reports an attempt to write a segment without rows.
var ErrNoRows = errors.New("a segment needs at least one row")

// Writer builds segments from ingest batches. The zero value is ready for use.
// It keeps its buffers between calls and is not safe for concurrent use: keep
// one per goroutine, not one per tenant.
type Writer struct {
	// IsCompressed makes large row groups that are not full 40% smaller, for 2.5 times the CPU.
	IsCompressed bool

	order   orderRecorder
	builder rowGroupBuilder
	encoder rowGroupEncoder
	file    fileWriter
}

// AppendSegment appends one complete segment with the rows of batches to
// destination. The batches hold at least one row in total and are not modified.
// Rows keep their order unless the batches fill a row group.
// After an error it returns destination unchanged.
func (w *Writer) AppendSegment(destination []byte, batches ...*batch.Batch) ([]byte, Info, error) {
	return w.AppendSegmentFunc(destination, len(batches), func(index int) (*batch.Batch, int64, error) {
		return batches[index], int64(index) * int64(time.Microsecond), nil
	})
}

// BatchSource returns the events of the request with the given index, and its receipt time in Unix nanoseconds.
type BatchSource func(index int) (events *batch.Batch, receiptTime int64, err error)

// AppendSegmentFunc is AppendSegment for the batches that getBatch returns for 0 to batchCount-1. Each is needed only until
// the next call, so one buffer that stays in the CPU's cache can hold them in turn.
func (w *Writer) AppendSegmentFunc(destination []byte, batchCount int, getBatch BatchSource) ([]byte, Info, error) {
	return w.appendRows(destination, batchCount, getBatch, nil)
}

// AppendRequests is AppendSegmentFunc for requests that may have lost rows, and whose IDs are requestIDs. It appends a segment if there are
// rows, and then one without rows if that has not taken every ID.
func (w *Writer) AppendRequests(destination []byte, batchCount int, getBatch BatchSource, requestIDs *RequestIDSet) ([]byte, []Info, error) {
	output, info, err := w.appendRows(destination, batchCount, getBatch, requestIDs)
	if err != nil && !errors.Is(err, ErrNoRows) {
		return destination, nil, err
	}
	output, rowlessInfo, err := requestIDs.AppendRowlessSegment(output)
	if err != nil {
		return destination, nil, err
	}
	return output, slices.DeleteFunc([]Info{info, rowlessInfo}, func(info Info) bool { return info.Size == 0 }), nil
}

func (w *Writer) appendRows(destination []byte, batchCount int, getBatch BatchSource, requestIDs *RequestIDSet) ([]byte, Info, error) {
	w.encoder.isCompressed = w.IsCompressed
	w.file.beginFile(destination, nil)
	defer func() { w.file.buffer = nil }()
	if err := w.writeRowGroups(batchCount, getBatch); err != nil {
		return destination, Info{}, err
	}
	if w.file.footer.RowCount == 0 {
		return destination, Info{}, ErrNoRows
	}
	info, err := w.file.endFile(requestIDs)
	if err != nil {
		return destination, Info{}, err
	}
	return w.file.buffer, info, nil
}

func (w *Writer) writeRowGroups(batchCount int, getBatch BatchSource) error {
	emit := func(rows *batch.Batch) error { return w.encoder.writeRowGroup(&w.file, rows, true) }
	if w.builder.rows.RowCount > 0 || len(w.builder.rows.Columns) > 0 {
		w.builder.reset() // The previous call failed.
	}
	for index := range batchCount {
		source, receiptTime, err := getBatch(index)
		if err != nil {
			return err
		}
		source = w.order.addOrderColumns(source, receiptTime)
		if batchCount == 1 && source.RowCount > 0 && fitsRowGroup(source) {
			w.file.hasOneRowGroup = true
			return emit(source)
		}
		if err := w.builder.appendBatch(source, emit); err != nil {
			return err
		}
	}
	w.file.hasOneRowGroup = w.file.footer.RowCount == 0
	return w.builder.flushRows(emit)
}
