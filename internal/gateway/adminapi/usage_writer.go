package adminapi

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/metadata/usage"
)

const usageBufferBytes = 64 << 10

// usageColumns are the members of [api.UsageRow].
var usageColumns = [...]string{
	"tenant", "incarnation", "table", "hour", "events", "ingested_bytes", "stored_bytes", "stored_byte_hours", "queries", "read_bytes", "cpu_seconds",
}

// getStepStart returns the first hour of the step that contains hour, or -1 for an unknown step.
func getStepStart(step string, hour usage.Hour) usage.Hour {
	switch step {
	case api.UsageStepHour:
		return hour
	case api.UsageStepDay:
		return hour - hour%24
	case api.UsageStepMonth:
		return hour - hour%24 - 24*int64(usage.GetHourStart(hour).Day()-1)
	}
	return -1
}

// usageWriter writes rows as an [api.UsageHistory] or as CSV. Tenant IDs and table names start with a letter or a digit, and have
// no punctuation but "_" and "-". So no text needs escaping, and a spreadsheet takes none for a formula.
type usageWriter struct {
	usageRequestOptions
	output http.ResponseWriter
	buffer []byte
	// prefixes precede the columns of a row. The first one ends the previous row, so a reply that fails has no whole last line.
	prefixes [len(usageColumns)]string
	// rowSeparator is prefixes[0] from the second row on, and suffix ends the reply.
	rowSeparator, suffix string
}

func newUsageWriter(w http.ResponseWriter, options usageRequestOptions) *usageWriter {
	u := &usageWriter{usageRequestOptions: options, output: w}
	if options.isCSV {
		w.Header().Set("Content-Type", "text/csv; charset=utf-8")
		w.Header().Set("Content-Disposition", `attachment; filename="usage.csv"`)
		u.buffer = []byte(strings.Join(usageColumns[:], ","))
		for index := range u.prefixes {
			u.prefixes[index] = ","
		}
		u.prefixes[0], u.rowSeparator, u.suffix = "\n", "\n", "\n"
		return u
	}
	w.Header()["Content-Type"] = httpapi.JSONContentType
	u.buffer = []byte(`{"rows":[`)
	for index, name := range usageColumns {
		u.prefixes[index] = `,"` + name + `":`
	}
	u.prefixes[0], u.rowSeparator, u.suffix = "\n"+`{"tenant":`, ",\n"+`{"tenant":`, "]}\n"
	return u
}

// writeSeries writes one row for each step of the selected hours.
func (u *usageWriter) writeSeries(series usage.Series) error {
	for rows := series.Rows; len(rows) > 0; {
		sum, byteHours, isSelected := usage.Row{Hour: getStepStart(u.step, rows[0].Hour)}, int64(0), false
		// Each step is a whole number of days, or an hour.
		for day := rows[0].Hour / 24; len(rows) > 0; rows = rows[1:] {
			row := &rows[0]
			if (u.step == api.UsageStepHour || row.Hour/24 != day) && getStepStart(u.step, row.Hour) != sum.Hour {
				break
			}
			if day = row.Hour / 24; row.Hour >= u.selection.FirstHour && row.Hour <= u.selection.LastHour {
				sum.Add(row.Counts)
				byteHours, isSelected = byteHours+row.StoredBytes, true
			}
		}
		if isSelected {
			u.appendRow(series.Key, &sum, byteHours)
		}
		if len(u.buffer) >= usageBufferBytes {
			if err := u.flushBuffer(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (u *usageWriter) appendRow(key usage.Key, row *usage.Row, byteHours int64) {
	quote, rowEnd := `"`, "}"
	if u.isCSV {
		quote, rowEnd = "", ""
	}
	b := append(append(append(append(u.buffer, u.prefixes[0]...), quote...), key.Tenant.ID...), quote...)
	b = strconv.AppendUint(append(b, u.prefixes[1]...), key.Tenant.Incarnation, 10)
	b = append(append(append(append(b, u.prefixes[2]...), quote...), key.Table...), quote...)
	b = append(usage.GetHourStart(row.Hour).AppendFormat(append(append(b, u.prefixes[3]...), quote...), time.RFC3339), quote...)
	for index, count := range [...]int64{row.Events, row.IngestedBytes, row.StoredBytes, byteHours, row.Queries, row.ReadBytes} {
		b = strconv.AppendInt(append(b, u.prefixes[4+index]...), count, 10)
	}
	b = strconv.AppendFloat(append(b, u.prefixes[10]...), float64(row.CPUMicroseconds)/1e6, 'f', -1, 64)
	b = append(b, rowEnd...)
	u.buffer, u.prefixes[0] = b, u.rowSeparator
}

func (u *usageWriter) flushBuffer() error {
	httpapi.SetReplyDeadline(u.output)
	_, err := u.output.Write(u.buffer)
	u.buffer = u.buffer[:0]
	return err
}

func (u *usageWriter) finishReply() error {
	u.buffer = append(u.buffer, u.suffix...)
	return u.flushBuffer()
}
