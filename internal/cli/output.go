package cli

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/rivo/uniseg"

	"github.com/zorvane/zorvane/internal/client"
)

// maxColumnWidth keeps one long value from widening its whole column. The value itself is printed in full.
const maxColumnWidth = 100

// isUnsafe reports whether a terminal would act on character, or reorder the text around it, instead of showing it.
func isUnsafe(character rune) bool {
	return unicode.IsControl(character) || character > unicode.MaxLatin1 && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// escapeControls replaces each unsafe character that is not in allowed with its JSON escape, so compact JSON keeps its value.
func escapeControls(text, allowed string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for _, character := range text {
		if !isUnsafe(character) || strings.ContainsRune(allowed, character) {
			escaped.WriteRune(character)
		} else if index := strings.IndexRune("\n\r\t", character); index >= 0 {
			escaped.WriteString(`\` + "nrt"[index:index+1])
		} else {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		}
	}
	return escaped.String()
}

// FormatError returns the text of err in a form that is safe to print to a terminal.
func FormatError(err error) string { return escapeControls(err.Error(), "\n") }

// pointAtMistake appends to err the line of source that the server rejected, with a caret under the position.
func pointAtMistake(err error, source string) error {
	reply, isReply := errors.AsType[*client.Error](err)
	if !isReply || reply.Position < 1 {
		return err
	}
	characters := []rune(strings.NewReplacer("\t", " ", "\r", " ").Replace(source))
	index := min(reply.Position-1, len(characters))
	before := string(characters[:index])
	before = escapeControls(before[strings.LastIndexByte(before, '\n')+1:], "")
	after, _, _ := strings.Cut(string(characters[index:]), "\n")
	return fmt.Errorf("%w\n  %s%s\n  %s^", err, before, after, strings.Repeat(" ", uniseg.StringWidth(before)))
}

// writeTable aligns rows, of which the first is the header, by their width on a terminal.
func writeTable(output io.Writer, rows [][]string) error {
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for index := range row {
			row[index] = escapeControls(row[index], "")
			if index < len(row)-1 {
				widths[index] = max(widths[index], min(uniseg.StringWidth(row[index]), maxColumnWidth))
			}
		}
	}
	buffered := bufio.NewWriter(output)
	for _, row := range rows {
		for index, cell := range row {
			fmt.Fprint(buffered, cell)
			if index < len(row)-1 {
				fmt.Fprint(buffered, strings.Repeat(" ", 2+max(widths[index]-uniseg.StringWidth(cell), 0)))
			}
		}
		fmt.Fprintln(buffered)
	}
	return buffered.Flush()
}

// formatRow converts values to the cells of one table row.
func formatRow(values ...any) []string {
	cells := make([]string, len(values))
	for index, value := range values {
		cells[index] = fmt.Sprint(value)
	}
	return cells
}

func writeIndentedJSON(output io.Writer, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintln(output, escapeControls(string(encoded), "\n"))
	}
	return err
}

// formatValue returns a JSON string's contents, null as nullText, and any other value as JSON.
func formatValue(value json.RawMessage, nullText string) (text string, isString bool) {
	if bytes.Equal(value, []byte("null")) {
		return nullText, false
	}
	if bytes.HasPrefix(value, []byte(`"`)) && json.Unmarshal(value, &text) == nil {
		return text, true
	}
	return string(value), false
}

// result is the columns and rows of a query.
type result struct {
	columns []string
	rows    [][]json.RawMessage
}

func (r result) writeTable(output io.Writer) error {
	rows := [][]string{slices.Clone(r.columns)}
	for _, row := range r.rows {
		cells := make([]string, len(row))
		for index, value := range row {
			cells[index], _ = formatValue(value, "NULL")
		}
		rows = append(rows, cells)
	}
	return writeTable(output, rows)
}

// writeJSON writes one object per row and line, inside an array if isArray.
func (r result) writeJSON(output io.Writer, isArray bool) error {
	var names []string
	isUsed := map[string]bool{}
	for _, column := range r.columns {
		name := column
		for suffix := 1; isUsed[name]; suffix++ {
			name = fmt.Sprint(column, "_", suffix)
		}
		isUsed[name] = true
		encoded, _ := json.Marshal(name) // A string always encodes.
		names = append(names, string(encoded))
	}
	buffered := bufio.NewWriter(output)
	if isArray {
		fmt.Fprint(buffered, "[\n")
	}
	for rowIndex, row := range r.rows {
		members := make([]string, len(row))
		for index, value := range row {
			members[index] = names[index] + ":" + formatJSON(value)
		}
		fmt.Fprint(buffered, escapeControls("{"+strings.Join(members, ",")+"}", ""))
		if isArray && rowIndex < len(r.rows)-1 {
			fmt.Fprint(buffered, ",")
		}
		fmt.Fprintln(buffered)
	}
	if isArray {
		fmt.Fprint(buffered, "]\n")
	}
	return buffered.Flush()
}

// formatJSON returns value on one line. An array is stored as it was sent, which may be pretty-printed.
func formatJSON(value json.RawMessage) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, value) // The reply was decoded, so value is valid.
	return compact.String()
}

func (r result) writeCSV(output io.Writer) error {
	writer := csv.NewWriter(output)
	cells := make([]string, len(r.columns))
	writeRow := func() {
		if len(cells) == 1 && cells[0] == "" { // Readers skip an empty line.
			writer.Flush()
			fmt.Fprintln(output, `""`)
		} else {
			_ = writer.Write(cells) // writer.Error reports it.
		}
	}
	for index, column := range r.columns {
		cells[index] = protectCSVText(column)
	}
	writeRow()
	for _, row := range r.rows {
		for index, value := range row {
			text, isString := formatValue(value, "")
			if isString {
				cells[index] = protectCSVText(text)
			} else {
				cells[index] = escapeControls(text, "\n\t")
			}
		}
		writeRow()
	}
	writer.Flush()
	return writer.Error()
}

// protectCSVText puts an apostrophe before text that a spreadsheet would evaluate as a formula.
func protectCSVText(text string) string {
	if trimmed := strings.TrimSpace(text); trimmed != "" && (strings.ContainsAny(trimmed[:1], "=+-@") || text[0] == '\t') {
		text = "'" + text
	}
	return escapeControls(text, "\n\t")
}
