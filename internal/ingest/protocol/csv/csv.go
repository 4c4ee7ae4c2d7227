// Package csv converts the rows of a table, as spreadsheets and export tools save it, to JSON events.
package csv

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Row is one row other than the header.
type Row struct {
	// Event is a JSON object. It is valid until the next call of ReadRow.
	Event []byte
	// Line is the number of the row's first line.
	Line int
	// Start and End are the offsets of the row in the input.
	Start, End int64
	// IsUnterminated marks a last row without a line end.
	IsUnterminated bool
	// HasOpenQuote marks a line with a quote that is open at the end of the input, so that more input may make it part of a longer row.
	HasOpenQuote bool
	// IsFragment marks such a line if the next one does not have the width of a row, so that the quote is no stray one.
	IsFragment bool
	// Notice, unless empty, is a constant that describes something in the row that the sender may not have meant.
	Notice string
}

const (
	noticeText       = "a line that is not part of the table is stored as a raw message"
	noticeCellCount  = "the row and the header have different numbers of cells; a cell without a name is stored as column_N"
	noticeNoHeader   = "the CSV has no row of column names, so its cells are stored as timestamp and column_N"
	noticeSerialDate = "a number such as 46395.5 in the time column is read as a spreadsheet's serial date"
)

// Reader reads one table.
type Reader struct {
	dialect
	records *recordReader
	numbers numberFormat
	// keys holds the quoted name and the colon of each column.
	keys            [][]byte
	headerCellCount int
	// eventIDKey is the element of keys for Options.EventIDField, or nil.
	eventIDKey []byte
	event      []byte
}

// Options are a sender's choices of how a table is read. The zero value is the default.
type Options struct {
	// TimeFieldName is the sender's time_field.
	TimeFieldName string
	// DecimalSeparator is "." or ",".
	DecimalSeparator string
	// EventIDField is the tenant's event_id_field.
	EventIDField string
}

// CheckDecimalSeparator fails unless separator is a valid Options.DecimalSeparator.
func CheckDecimalSeparator(separator string) error {
	if separator != "" && separator != "." && separator != "," {
		return fmt.Errorf("the decimal separator is %q: expected a point or a comma", separator)
	}
	return nil
}

// NewReader detects the separator, the header, the decimal separator and serial dates in the first lines of input.
// REQUIRES: input buffers at least SampleBytes.
func NewReader(input *bufio.Reader, options Options) (*Reader, error) {
	var sample []byte
	detected, isLog, err := detectLogDialect(input)
	if err == nil && !isLog {
		if sample, err = peekSample(input, options); err == nil {
			detected, err = detectDialect(sample, options.TimeFieldName)
		}
	}
	if err != nil {
		return nil, err
	}
	r := &Reader{dialect: detected, records: newRecordReader(input, detected)}
	if r.setColumns(detected.columnNames); options.EventIDField != "" {
		r.eventIDKey = formatKey(options.EventIDField)
	}
	r.numbers = numberFormat{expectsCommas: detected.separator == ';', declared: map[string]decimalEvidence{".": hasDecimalPoint, ",": hasDecimalComma}[options.DecimalSeparator]}
	for _, row := range detected.parseSample(sample) {
		for column, cell := range row.cells {
			if cell = strings.TrimSpace(cell); mayBeNumber(cell) && row.line > detected.headerLine && (!row.isUnterminated || len(sample) < SampleBytes) {
				r.numbers.addEvidence(column, cell)
			}
		}
	}
	return r, nil
}

// ReadRow returns the next row that is not empty, or io.EOF.
func (r *Reader) ReadRow() (Row, error) {
	next, err := r.records.readRecord()
	for ; err == nil && r.isLog && strings.HasPrefix(next.cells[0], "#"); next, err = r.records.readRecord() {
		if names := parseFieldsDirective([]byte(strings.Join(next.cells, string(rune(r.separator))))); names != nil {
			r.setColumns(names) // A server that restarts may change them.
		}
	}
	if err != nil {
		return Row{}, err
	}
	row := Row{
		Event: r.event[:0], Line: next.line, Start: next.start, End: next.end,
		IsUnterminated: next.isUnterminated, HasOpenQuote: next.hasOpenQuote, IsFragment: next.hasOpenQuote && !r.records.isRowPending(r.headerCellCount),
	}
	if r.columnNames != nil && r.event == nil {
		row.Notice = noticeNoHeader
	}
	switch {
	case next.line == r.headerLine:
		r.setColumns(next.cells)
		return r.ReadRow()
	case next.line < r.headerLine, len(next.cells) != r.headerCellCount && (len(next.cells) == 1 || next.hasInvalidQuotes):
		separator := string(rune(r.separator))
		text := strings.TrimRight(strings.Join(next.cells, separator), separator)
		row.Event, row.Notice = append(batch.AppendJSONString(append(row.Event, `{"message":`...), []byte(text)), '}'), noticeText
	default:
		if err := r.appendObject(&row, next.cells); err != nil {
			return Row{}, fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
	r.event = row.Event
	return row, nil
}

func (r *Reader) setColumns(names []string) {
	r.keys, r.headerCellCount = nil, len(names)
	for _, name := range names {
		r.addColumn(strings.TrimSpace(name))
	}
}

func (r *Reader) addColumn(name string) {
	if name == "" {
		name = "column_" + strconv.Itoa(len(r.keys)+1)
	}
	r.keys = append(r.keys, formatKey(name))
}

func formatKey(name string) []byte { return append(batch.AppendJSONString(nil, []byte(name)), ':') }

func (r *Reader) appendObject(row *Row, cells []string) error {
	row.Event = append(row.Event, '{')
	if len(cells) < r.headerCellCount || countValues(cells[r.headerCellCount:]) > 0 {
		row.Notice = noticeCellCount
	}
	if r.serialColumns != noSerialColumns {
		r.serialColumns.appendTime(row, cells)
	}
	for index, cell := range cells {
		if index == len(r.keys) {
			r.addColumn("")
		}
		if cell = strings.TrimSpace(cell); cell != "" && (!r.isLog || cell != "-") {
			row.Event = append(row.Event, r.keys[index]...)
			if err := r.appendValue(row, index, cell); err != nil {
				return err
			}
			row.Event = append(row.Event, ',')
		}
	}
	row.Event = append(bytes.TrimSuffix(row.Event, []byte(",")), '}')
	return nil
}

func (r *Reader) appendValue(row *Row, column int, cell string) (err error) {
	var number, notice string
	if isNumeric := mayBeNumber(cell); isNumeric && bytes.Equal(r.keys[column], r.eventIDKey) {
		number = r.numbers.convertID(cell)
	} else if isNumeric {
		number, notice, err = r.numbers.convertNumber(column, cell)
	}
	switch row.Notice = cmp.Or(notice, row.Notice); {
	case number != "":
		row.Event = append(row.Event, number...)
	case strings.EqualFold(cell, "true"), strings.EqualFold(cell, "false"):
		row.Event = strconv.AppendBool(row.Event, cell[0]|0x20 == 't')
	default:
		row.Event = batch.AppendJSONString(row.Event, []byte(cell))
	}
	return err
}
