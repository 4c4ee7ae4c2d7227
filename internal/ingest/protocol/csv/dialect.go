package csv

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

const (
	// SampleBytes and sampleLineCount bound the start of an input, from which its dialect is detected.
	SampleBytes     = 64 << 10
	sampleLineCount = 30
	separators      = ",;\t"
)

var (
	errNoHeader = errors.New("the CSV has no row of column names: add one, or send the lines as text")
	// namePattern matches a cell that starts as a name does, and integerPattern a name such as 2026 or 404.
	namePattern    = regexp.MustCompile(`^\s*[\pL_@]`)
	integerPattern = regexp.MustCompile(`^\s*\d+\s*$`)
	// separatorLinePattern matches the line that declares the separator for Excel.
	separatorLinePattern = regexp.MustCompile(`^"?sep=([,;\t|])"?[\r\n]`)
	// dataCellPattern matches a number, or the start of a date or a time.
	dataCellPattern = regexp.MustCompile(`^\s*-?\d+(\s*$|[-/.,:]\d)`)
)

// dialect is what differs between the programs that save tables.
type dialect struct {
	separator, lineEnd byte
	// hasDirectiveLine marks a first line for Excel or PowerShell, which is not data.
	hasDirectiveLine bool
	// isLog marks a table in which lines that start with # are directives, and a dash is an absent value.
	isLog bool
	// headerLine is the number of the header's first line, or 0 if there is none.
	headerLine int
	// columnNames takes the place of a missing header. An empty name stands for column_N.
	columnNames   []string
	serialColumns serialColumns
	// isEvident reports that the sample is more than lines of equal width, as those before a table may be too.
	isEvident bool
}

// ErrPaused is an error that the input of NewReader may return while it waits for a producer. A later read continues the input.
var ErrPaused = errors.New("the input is paused")

// peekSample returns the same bytes however the reads of input are cut. If input pauses or fails, the sample is its complete lines,
// provided that they are a table. A failure must then recur at the next read.
func peekSample(input *bufio.Reader, options Options) (sample []byte, err error) {
	for lineCount := 0; lineCount < sampleLineCount && len(sample) < SampleBytes; {
		switch sample, err = input.Peek(len(sample) + 1); {
		case errors.Is(err, io.EOF):
			return sample, nil
		case err != nil:
			if lines := sample[:bytes.LastIndexByte(sample, '\n')+1]; isTable(lines, options, errors.Is(err, ErrPaused)) {
				return lines, nil
			} else if !errors.Is(err, ErrPaused) {
				return nil, err
			}
		case sample[len(sample)-1] == '\n':
			lineCount++
		}
	}
	return sample, nil
}

// isTable reports whether lines have a row, and suffice to read all of their rows. If mayContinue, they must not be a preamble.
func isTable(lines []byte, options Options, mayContinue bool) (hasRow bool) {
	rows, err := NewReader(bufio.NewReaderSize(bytes.NewReader(lines), SampleBytes), options)
	if err == nil && mayContinue && !rows.isEvident {
		return false
	}
	for err == nil {
		var row Row
		row, err = rows.ReadRow()
		hasRow = hasRow || err == nil && row.Notice != noticeText
	}
	return hasRow && errors.Is(err, io.EOF)
}

func (d dialect) parseSample(sample []byte) (parsed []csvRecord) {
	records := newRecordReader(bufio.NewReader(bytes.NewReader(sample)), d)
	for len(parsed) < sampleLineCount {
		next, err := records.readRecord()
		if err != nil {
			break
		}
		next.cells = slices.Clone(next.cells)
		parsed = append(parsed, next)
	}
	return parsed
}

// detectDialect chooses the separator that gives the most records the same number of cells.
func detectDialect(sample []byte, timeFieldName string) (dialect, error) {
	best := dialect{lineEnd: '\n', hasDirectiveLine: bytes.HasPrefix(sample, []byte("#TYPE "))}
	// A cell may have LF in a table whose rows end with CR.
	if firstLine, _, hasLineFeed := bytes.Cut(sample, []byte("\n")); !hasLineFeed || bytes.ContainsRune(bytes.Trim(firstLine, "\r"), '\r') {
		best.lineEnd = '\r'
	}
	candidates := []byte(separators)
	if match := separatorLinePattern.FindSubmatch(sample); match != nil {
		best.hasDirectiveLine, candidates = true, match[1]
	} else if firstLine, _, _ := bytes.Cut(sample, []byte{best.lineEnd}); bytes.ContainsRune(firstLine, '|') && !bytes.ContainsAny(firstLine, separators) {
		candidates = append(candidates, '|') // Log lines have bars too, so the header must.
	}
	var bestRecords []csvRecord
	bestScore := []int{-1}
	for _, separator := range candidates {
		candidate := best
		candidate.separator = separator
		records := candidate.parseSample(sample)
		cellCount, recordCount := findModalWidth(records, func(cells []string) int { return len(cells) })
		if score := []int{recordCount, cellCount}; slices.Compare(score, bestScore) > 0 {
			best, bestRecords, bestScore = candidate, records, score
		}
	}
	if best.columnNames = nameHeaderlessColumns(bestRecords, timeFieldName); best.columnNames != nil {
		best.serialColumns, best.isEvident = noSerialColumns, true
		return best, nil
	}
	if len(bestRecords) == 0 {
		return best, nil
	}
	headerIndex, err := findHeader(bestRecords, timeFieldName)
	if err != nil {
		return best, err
	}
	if first := bestRecords[0]; best.separator == ';' && !best.hasDirectiveLine && len(first.cells) == 1 && headerIndex > 0 &&
		bestRecords[headerIndex].line == first.line+headerIndex && columnNamePattern.MatchString(first.cells[0]) &&
		!hasHeaderEvidence(bestRecords[headerIndex:], timeFieldName) {
		// The first line is a title, or the name of the only column. Unlike a program, a sentence has a space after a semicolon.
		if bytes.Count(sample, []byte("; ")) < bytes.Count(sample, []byte(";")) {
			return best, fmt.Errorf("line %d may be a title or the name of the only column: remove it if line %d is the header, or else put the line sep=, before it",
				first.line, bestRecords[headerIndex].line)
		}
		best.separator = '\t' // Commas are text too.
		bestRecords, headerIndex = best.parseSample(sample), 0
	}
	header := bestRecords[headerIndex]
	// The last record may be cut short by the end of the sample, and a line of another width is no row.
	rows := slices.DeleteFunc(bestRecords[headerIndex+1:], func(row csvRecord) bool {
		return len(row.cells) != len(header.cells) || row.isUnterminated && len(sample) == SampleBytes
	})
	best.headerLine, best.serialColumns = header.line, findSerialColumns(header.cells, rows, timeFieldName)
	// A title has a label and a value, and a blank line often follows it.
	best.isEvident = len(rows) > 0 && !bytes.HasSuffix(sample, []byte("\n\n")) && !bytes.HasSuffix(sample, []byte("\n\r\n")) &&
		(hasHeaderEvidence(append([]csvRecord{header}, rows...), timeFieldName) || len(header.cells) > 2 && !slices.ContainsFunc(header.cells, isNotName))
	return best, nil
}

// findHeader returns the index of the first record that has about as many values as most records, and no data other than integers
// that name columns.
func findHeader(records []csvRecord, timeFieldName string) (int, error) {
	valueCount, _ := findModalWidth(records, countValues)
	// One column may lack a name, as an index column does.
	isWide := func(row csvRecord) bool { return countValues(row.cells) >= max(valueCount-1, min(valueCount, 2)) }
	headerIndex := slices.IndexFunc(records, func(row csvRecord) bool { return isWide(row) && isHeader(row.cells) })
	firstIndex := slices.IndexFunc(records, func(row csvRecord) bool { return countValues(row.cells) >= valueCount })
	switch {
	case headerIndex >= 0 && (headerIndex <= firstIndex || hasHeaderEvidence(records[headerIndex:], timeFieldName)):
		return headerIndex, nil
	case hasIntegerNames(records[firstIndex:]):
		return firstIndex, nil
	}
	first := records[firstIndex]
	return 0, fmt.Errorf("%w; line %d has %.40q, which is a number or a date and not a name",
		errNoHeader, first.line, first.cells[slices.IndexFunc(first.cells, dataCellPattern.MatchString)])
}

// hasHeaderEvidence reports whether records[0] is more than a row of text: it has a common field name, or text above a column with data.
func hasHeaderEvidence(records []csvRecord, timeFieldName string) bool {
	for index, cell := range records[0].cells {
		name := strings.TrimSpace(cell)
		if name != "" && (name == timeFieldName || eventtime.LookupField([]byte(name)) != nil ||
			slices.Contains([]string{"message", "msg", "level"}, strings.ToLower(name)) || hasDataCell(records[1:], index)) {
			return true
		}
	}
	return false
}

// hasIntegerNames reports whether records[0] is a header whose only data are integers. Either their columns hold text, or the name
// of a time field is above a column with data.
func hasIntegerNames(records []csvRecord) bool {
	hasTimeColumn, hasNumericColumn := false, false
	for index, cell := range records[0].cells {
		switch {
		case integerPattern.MatchString(cell):
			hasNumericColumn = hasNumericColumn || hasDataCell(records[1:], index) ||
				!slices.ContainsFunc(records[1:], func(row csvRecord) bool { return namePattern.MatchString(getCell(row.cells, index)) })
		case dataCellPattern.MatchString(cell):
			return false
		case eventtime.LookupField([]byte(strings.TrimSpace(cell))) != nil:
			hasTimeColumn = hasTimeColumn || hasDataCell(records[1:], index)
		}
	}
	return hasTimeColumn || !hasNumericColumn
}

func hasDataCell(rows []csvRecord, columnIndex int) bool {
	return slices.ContainsFunc(rows, func(row csvRecord) bool { return dataCellPattern.MatchString(getCell(row.cells, columnIndex)) })
}

// nameHeaderlessColumns returns nil unless records have no header, which a column with a timestamp in each of them shows. The last of
// several records may be cut short. That column is named timestamp, unless the sender has chosen one with timeFieldName.
func nameHeaderlessColumns(records []csvRecord, timeFieldName string) []string {
	if len(records) == 0 || len(records[0].cells) < 2 {
		return nil
	}
	for index := range records[0].cells {
		lacksTimestamp := func(row csvRecord) bool {
			cell := getCell(row.cells, index)
			return !strings.Contains(cell, ":") || !isTime(cell)
		}
		if !slices.ContainsFunc(records[:max(len(records)-1, min(len(records), 2))], lacksTimestamp) {
			names := make([]string, len(records[0].cells))
			if timeFieldName == "" {
				names[index] = "timestamp"
			}
			return names
		}
	}
	return nil
}

// findModalWidth returns the most frequent width above 1, or the largest of several, and the number of records that have it.
func findModalWidth(records []csvRecord, measureWidth func(cells []string) int) (modalWidth, recordCount int) {
	countByWidth := map[int]int{}
	for _, csvRecord := range records {
		if width := measureWidth(csvRecord.cells); width > 1 {
			countByWidth[width]++
			if count := countByWidth[width]; count > recordCount || count == recordCount && width > modalWidth {
				modalWidth, recordCount = width, count
			}
		}
	}
	return modalWidth, recordCount
}

func countValues(cells []string) (count int) {
	for _, cell := range cells {
		if strings.TrimSpace(cell) != "" {
			count++
		}
	}
	return count
}

func isHeader(cells []string) bool { return !slices.ContainsFunc(cells, dataCellPattern.MatchString) }

// columnNamePattern matches a name of up to four words.
var columnNamePattern = regexp.MustCompile(`^([\pL_@][\pL\d_@./()-]*( [\pL\d_/()-]+){0,3})?\s*$`)

func isNotName(cell string) bool { return !columnNamePattern.MatchString(cell) }

// IsEventHeader reports whether line is the header of a table with a time column, which no line of a text log is.
func IsEventHeader(line []byte) bool {
	isTimeName := func(name string) bool { return eventtime.LookupField([]byte(name)) != nil }
	return slices.ContainsFunc([]byte(separators), func(separator byte) bool {
		records := dialect{separator: separator, lineEnd: '\n'}.parseSample(line)
		return len(records) > 0 && len(records[0].cells) > 1 &&
			slices.ContainsFunc(records[0].cells, isTimeName) && !slices.ContainsFunc(records[0].cells, isNotName)
	})
}
