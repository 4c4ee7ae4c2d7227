// Package csv converts the rows of a table, as spreadsheets and export tools save it, to JSON events.
package csv

import (
	"bufio"
	"bytes"
	"encoding/json"
	"regexp"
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
	// IsUnterminated marks a last row without a line end.
	IsUnterminated bool
	// HasOpenQuote marks a line with a quote that is open at the end of the input, so that more input may make it part of a longer row.
	HasOpenQuote bool
	// Notice, unless empty, is a constant that describes something in the row that the sender may not have meant.
	Notice string
}

const (
	noticeText          = "a line that is not part of the table is stored as a raw message"
	noticeCellCount     = "the row and the header have different numbers of cells; a cell without a name is stored as column_N"
	noticeDecimalComma  = "the separator is a semicolon, so a value such as 12,5 is read as the number 12.5"
	noticeGroupedDigits = "a number with thousands separators is stored as text"
	noticeNoHeader      = "the CSV has no row of column names, so its cells are stored as timestamp and column_N"
	noticeSerialDate    = "a number such as 46395.5 in the time column is read as a spreadsheet's serial date"
)

// Reader reads one table.
type Reader struct {
	dialect
	records *recordReader
	// keys holds the quoted name and the colon of each column.
	keys            [][]byte
	headerCellCount int
	event           []byte
}

// NewReader detects the separator, the header and serial dates in the first lines of input. timeFieldName is the sender's
// time_field, or empty. REQUIRES: input buffers at least SampleBytes.
func NewReader(input *bufio.Reader, timeFieldName string) (*Reader, error) {
	detected, isLog, err := detectLogDialect(input)
	if err == nil && !isLog {
		var sample []byte
		if sample, err = peekSample(input); err == nil {
			detected, err = detectDialect(sample, timeFieldName)
		}
	}
	if err != nil {
		return nil, err
	}
	r := &Reader{dialect: detected, records: newRecordReader(input, detected)}
	r.setColumns(detected.columnNames)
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
	row := Row{Event: r.event[:0], Line: next.line, IsUnterminated: next.isUnterminated, HasOpenQuote: next.hasOpenQuote}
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
		r.appendObject(&row, next.cells)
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
	r.keys = append(r.keys, append(batch.AppendJSONString(nil, []byte(name)), ':'))
}

func (r *Reader) appendObject(row *Row, cells []string) {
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
			r.appendValue(row, cell)
			row.Event = append(row.Event, ',')
		}
	}
	row.Event = append(bytes.TrimSuffix(row.Event, []byte(",")), '}')
}

var (
	decimalCommaPattern  = regexp.MustCompile(`^-?(0|[1-9]\d*),\d+([eE][-+]\d+)?$`)
	groupedDigitsPattern = regexp.MustCompile(`^-?[1-9]\d{0,2}((,\d{3})+(\.\d+)?|([.\x{a0}\x{202f}]\d{3})+,\d+|([\x{a0}\x{202f}]\d{3})+)$`)
)

// isNumber accepts JSON's numbers, without the exponents that also occur in hexadecimal IDs, such as 12e45.
// REQUIRES: cell ends with a digit, and does not start with white space.
func isNumber(cell string) bool {
	exponentIndex := strings.IndexAny(cell, "eE")
	return (cell[0] == '-' || cell[0]-'0' <= 9) && strings.Count(cell, ".") <= 1 && json.Valid([]byte(cell)) &&
		(exponentIndex < 0 || strings.Contains(cell, ".") || cell[exponentIndex+1]-'0' > 9)
}

func (r *Reader) appendValue(row *Row, cell string) {
	const maxNumberBytes = 40
	mayBeNumber := len(cell) <= maxNumberBytes && cell[len(cell)-1]-'0' <= 9
	switch {
	case mayBeNumber && isNumber(cell):
		row.Event = append(row.Event, cell...)
	case mayBeNumber && r.separator == ';' && decimalCommaPattern.MatchString(cell):
		row.Event, row.Notice = append(row.Event, strings.Replace(cell, ",", ".", 1)...), noticeDecimalComma
	case strings.EqualFold(cell, "true"), strings.EqualFold(cell, "false"):
		row.Event = strconv.AppendBool(row.Event, cell[0]|0x20 == 't')
	default:
		if mayBeNumber && strings.ContainsAny(cell, ",\u00a0\u202f") && groupedDigitsPattern.MatchString(cell) {
			row.Notice = noticeGroupedDigits
		}
		row.Event = batch.AppendJSONString(row.Event, []byte(cell))
	}
}
