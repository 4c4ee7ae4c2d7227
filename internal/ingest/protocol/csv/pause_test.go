package csv_test

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/ingest/protocol/csv"
)

// pausingReader returns csv.ErrPaused once between its two readers.
type pausingReader struct {
	before, after *strings.Reader
	hasPaused     bool
}

func (r *pausingReader) Read(output []byte) (int, error) {
	if r.before.Len() > 0 {
		return r.before.Read(output)
	} else if !r.hasPaused {
		r.hasPaused = true
		return 0, csv.ErrPaused
	}
	return r.after.Read(output)
}

func openTable(t *testing.T, input io.Reader) *csv.Reader {
	t.Helper()
	rows, err := csv.NewReader(bufio.NewReaderSize(input, csv.SampleBytes), csv.Options{})
	require.NoError(t, err)
	return rows
}

func readEvents(rows *csv.Reader) (events []string) {
	for row, err := rows.ReadRow(); err == nil; row, err = rows.ReadRow() {
		events = append(events, string(row.Event))
	}
	return events
}

func TestPauseAfterAPreambleDoesNotMakeItTheHeader(t *testing.T) {
	t.Parallel()
	table := "timestamp,customer,amount\n" + strings.Repeat("2026-12-10 09:15:20,a,1\n", 5)
	for _, preamble := range []string{
		"SET\nSET\n", "Account,12345\nPeriod,January\n", "Account,Main\nPeriod,2026\r\n\r\n", "# orders, today\n# filter: a, b\n", "# a, b, c\n# d, e, f\n",
	} {
		paused := openTable(t, &pausingReader{before: strings.NewReader(preamble), after: strings.NewReader(table)})
		assert.Equal(t, readEvents(openTable(t, strings.NewReader(preamble+table))), readEvents(paused), preamble)
	}
}

func TestPauseEndsTheSampleOfAnEvidentTable(t *testing.T) {
	t.Parallel()
	for _, table := range []string{"id,value\n1,2\n", "message\nup\n", "host,zone,state\nweb,east,up\n", "2026-12-10 09:15:20,up\n", "SET\ntime,id\n1799426359,1\n"} {
		input := &pausingReader{before: strings.NewReader(table), after: strings.NewReader("\n")}
		openTable(t, input)
		assert.Positive(t, input.after.Len(), table)
	}
}
