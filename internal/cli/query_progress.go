package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/zorvane/zorvane/internal/api"
)

// maxPreviewRowCount is the number of rows of a partial result that are shown.
const maxPreviewRowCount = 10

// queryDisplay shows the updates of a query on standard error. On a terminal each replaces the last, and otherwise it follows it.
type queryDisplay struct {
	streams Streams
	// preview holds the lines of the latest partial result.
	preview []string
	// drawnLineCount is the number of lines on the terminal.
	drawnLineCount int
}

func (d *queryDisplay) showUpdate(update api.QueryUpdate) {
	previous, lines := d.preview, []string{describeProgress(update.QueryStatus)}
	if update.Result != nil {
		d.preview = formatPreview(update.Result)
	}
	if !isTerminal(d.streams.Errors) {
		if !slices.Equal(previous, d.preview) {
			lines = append(lines, d.preview...)
		}
		for _, line := range lines {
			d.streams.printNotice("%s", line)
		}
		return
	}
	d.eraseLines()
	// Without automatic wrapping, each line takes one row of the screen.
	const disableWrapping, enableWrapping = "\x1b[?7l", "\x1b[?7h"
	lines = append(lines, d.preview...)
	if _, height, err := term.GetSize(int(d.streams.Errors.(*os.File).Fd())); err == nil && height > 1 {
		lines = lines[:min(len(lines), height-1)]
	}
	fmt.Fprint(d.streams.Errors, disableWrapping)
	for _, line := range lines {
		d.streams.printNotice("%s", line)
	}
	fmt.Fprint(d.streams.Errors, enableWrapping)
	d.drawnLineCount = len(lines)
}

// eraseLines removes the last update from the terminal.
func (d *queryDisplay) eraseLines() {
	if d.drawnLineCount > 0 {
		fmt.Fprintf(d.streams.Errors, "\x1b[%dA\x1b[J", d.drawnLineCount)
		d.drawnLineCount = 0
	}
}

func describeProgress(status api.QueryStatus) string {
	progress := status.Progress
	text := fmt.Sprintf("%.1f s: %s", status.ElapsedMS/1000, status.State)
	if progress.RowsTotal > 0 {
		text += fmt.Sprintf(", %d%% of %s (%s of %s; read %s)", 100*progress.RowsDone/progress.RowsTotal, formatCount(progress.RowsTotal, "event"),
			humanize.Comma(progress.FilesDone), formatCount(progress.FilesTotal, "file"), humanize.IBytes(uint64(progress.BytesRead)))
	}
	if progress.MergesDone < progress.MergesTotal {
		text += fmt.Sprintf(", %d of %d merges", progress.MergesDone, progress.MergesTotal)
	}
	if status.ThrottledMS >= 100 {
		text += fmt.Sprintf(", throttled for %.1f s", status.ThrottledMS/1000)
	}
	return text
}

// formatPreview returns the first rows of partial as a table, or nothing if it has no row.
func formatPreview(partial *api.PartialResult) []string {
	var rows [][]json.RawMessage
	if json.Unmarshal(partial.Rows, &rows) != nil || len(rows) == 0 {
		return nil
	}
	table := bytes.NewBufferString(fmt.Sprintf("Partial result, with %s so far:\n", formatCount(int64(len(rows)), "row")))
	_ = result{columns: partial.Columns, rows: rows[:min(len(rows), maxPreviewRowCount)]}.writeTable(table) // A buffer does not fail.
	return strings.Split(strings.TrimSuffix(table.String(), "\n"), "\n")
}
