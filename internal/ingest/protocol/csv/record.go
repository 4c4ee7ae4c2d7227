package csv

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
)

// maxRecordSeparators bounds the cells of a record, for each of which encoding/csv keeps about 40 bytes.
const maxRecordSeparators = 500_000

var errRecordTooLarge = fmt.Errorf("a row exceeds the limit of %d bytes or %d separators; check for a quote that is not closed",
	protocol.MaxBodyBytes, maxRecordSeparators)

// csvRecord is one row of the input. Its cells are valid until the next is read.
type csvRecord struct {
	cells []string
	line  int
	// start and end are offsets in the input.
	start, end int64
	// hasInvalidQuotes marks a line that was split at every separator, with its quotes as text.
	hasInvalidQuotes bool
	isUnterminated   bool
	// hasOpenQuote marks such a line if it may start a row of several lines that the end of the input has cut.
	hasOpenQuote bool
}

// recordReader adds what encoding/csv lacks: a limit on the size of a record, CR as a line end, and that a stray quote affects only its own line.
//
// Invariant: Read gives the parser at most one line at a time, so text has exactly the lines of the current record.
type recordReader struct {
	dialect
	input  *bufio.Reader
	parser *csv.Reader
	// pending precedes input.
	pending, text             []byte
	separatorCount, lineCount int
	// offset is that of the next record.
	offset int64
	// maxCellCount is the width of the widest record so far.
	maxCellCount int
	// failure is the error of Read, which the parser hides behind a syntax error in the incomplete record.
	failure error
	// isAtEnd reports that the parser has met the end of the input in the current record.
	isAtEnd bool
}

func newRecordReader(input *bufio.Reader, d dialect) *recordReader {
	r := &recordReader{dialect: d, input: input}
	r.parser = r.newParser(r)
	return r
}

func (r *recordReader) newParser(input io.Reader) *csv.Reader {
	parser := csv.NewReader(input)
	parser.Comma, parser.FieldsPerRecord, parser.ReuseRecord, parser.TrimLeadingSpace = rune(r.separator), -1, true, r.separator > ' '
	return parser
}

// Read implements io.Reader for the parser.
func (r *recordReader) Read(buffer []byte) (int, error) {
	if r.isLog && r.separator != ',' && r.separatorCount > 0 && bytes.HasSuffix(r.text, []byte("\n")) {
		return 0, io.EOF // A server logs the quotes of a URL as they are, so a cell that starts with one does not continue on the next line.
	}
	if len(r.text) > protocol.MaxBodyBytes || r.separatorCount > maxRecordSeparators {
		r.failure = errRecordTooLarge
	} else if len(r.pending) == 0 {
		var err error
		if r.pending, err = r.input.ReadSlice(r.lineEnd); err == nil {
			r.pending[len(r.pending)-1] = '\n'
		} else if !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
			r.failure = err
		}
	}
	if r.failure != nil || len(r.pending) == 0 {
		r.isAtEnd = true
		return 0, cmp.Or(r.failure, io.EOF)
	}
	part := r.pending[:min(len(r.pending), len(buffer))]
	if index := bytes.IndexByte(part, '\n'); index >= 0 {
		part = part[:index+1]
	}
	r.pending, r.text = r.pending[len(part):], append(r.text, part...)
	r.separatorCount += bytes.Count(part, []byte{r.separator})
	return copy(buffer, part), nil
}

// readRecord returns the next record that has a value, or io.EOF.
func (r *recordReader) readRecord() (csvRecord, error) {
	for {
		r.text, r.separatorCount, r.isAtEnd = r.text[:0], 0, false
		cells, err := r.parser.Read()
		if r.failure != nil {
			return csvRecord{}, r.failure
		}
		start := len(r.text) - len(bytes.TrimLeft(r.text, "\r\n")) // The parser skips empty lines.
		_, hasInvalidQuotes := errors.AsType[*csv.ParseError](err)
		hasOpenQuote := r.isAtEnd && errors.Is(err, csv.ErrQuote) && r.lacksClosingQuote(r.text[start:])
		if hasInvalidQuotes = hasInvalidQuotes || r.spansRows(r.text[start:]); hasInvalidQuotes {
			line, otherLines, _ := bytes.Cut(r.text[start:], []byte("\n"))
			if len(otherLines) > 0 {
				r.pending, r.text = slices.Concat(otherLines, r.pending), r.text[:len(r.text)-len(otherLines)]
			}
			cells = strings.Split(strings.TrimSuffix(string(line), "\r"), string(rune(r.separator)))
		} else if err != nil {
			return csvRecord{}, err
		}
		line := 1 + r.lineCount + bytes.Count(r.text[:start], []byte("\n"))
		r.lineCount, r.offset = r.lineCount+bytes.Count(r.text, []byte("\n")), r.offset+int64(len(r.text))
		if countValues(cells) > 0 && (line > 1 || !r.hasDirectiveLine) {
			r.maxCellCount = max(r.maxCellCount, len(cells))
			return csvRecord{
				cells: cells, line: line, start: r.offset - int64(len(r.text)-start), end: r.offset,
				hasInvalidQuotes: hasInvalidQuotes, hasOpenQuote: hasOpenQuote, isUnterminated: !bytes.HasSuffix(r.text, []byte("\n")),
			}, nil
		}
	}
}

// lacksClosingQuote reports whether one more quote would make text one row. csv.ErrQuote also stands for text after a closing quote.
func (r *recordReader) lacksClosingQuote(text []byte) bool {
	_, err := r.newParser(io.MultiReader(bytes.NewReader(text), strings.NewReader(`"`))).Read()
	return err == nil && !r.spansRows(text)
}

// spansRows reports whether the first two lines of the record in text are each a whole row. Tab-separated values are often not
// quoted, so their quotes are then text.
func (r *recordReader) spansRows(text []byte) bool {
	if r.separator != '\t' || r.maxCellCount < 2 {
		return false
	}
	firstLine, rest, _ := bytes.Cut(text, []byte("\n"))
	secondLine, _, _ := bytes.Cut(rest, []byte("\n"))
	return 1+min(bytes.Count(firstLine, []byte("\t")), bytes.Count(secondLine, []byte("\t"))) >= r.maxCellCount
}

// isRowPending reports whether the line after a record with an open quote has cellCount cells.
func (r *recordReader) isRowPending(cellCount int) bool {
	line, _, isComplete := bytes.Cut(r.pending, []byte("\n"))
	return isComplete && 1+bytes.Count(line, []byte{r.separator}) == cellCount
}
