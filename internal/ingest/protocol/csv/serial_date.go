package csv

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// A spreadsheet saves an unformatted time as a serial date: the days since 1899-12-30, such as 46395.69397.
const (
	unixEpochSerial = 25569
	// Only the years 2010 to 2039 are serial dates. The bounds are constant, so that a table always converts to the same events.
	minSerial, maxSerial = 40179, 51136
	// secondDecimalCount decimals resolve a second, and millisecondDecimalCount a millisecond.
	secondDecimalCount, millisecondDecimalCount = 5, 8
)

var dayCountPattern = regexp.MustCompile(`^(\d{5}|0)(?:[.,](\d{1,20}))?$`)

// serialColumns has the indexes of the column of serial dates and of the column with their times of day. Each is -1 if there is none.
type serialColumns struct{ dateIndex, timeOfDayIndex int }

var noSerialColumns = serialColumns{-1, -1}

func getCell(cells []string, index int) string {
	if index < 0 || index >= len(cells) {
		return ""
	}
	return strings.TrimSpace(cells[index])
}

// parseDayCount parses a serial date or a fraction of a day. days is -1 for any other cell.
func parseDayCount(cell string) (days float64, decimalCount int) {
	match := dayCountPattern.FindStringSubmatch(cell)
	if match == nil {
		return -1, 0
	}
	days, _ = strconv.ParseFloat(match[1]+"."+match[2], 64)
	return days, len(match[2])
}

// measureDayCounts reports whether column index has values, all from minDays to below maxDays, and the most decimals of one.
func measureDayCounts(rows []csvRecord, index int, minDays, maxDays float64) (maxDecimalCount int, isInRange bool) {
	for _, row := range rows {
		if cell := getCell(row.cells, index); cell != "" {
			days, decimalCount := parseDayCount(cell)
			if days < minDays || days >= maxDays {
				return 0, false
			}
			maxDecimalCount, isInRange = max(maxDecimalCount, decimalCount), true
		}
	}
	return maxDecimalCount, isInRange
}

// findSerialColumns finds the serial dates of a table that has no other time, from its first rows. Unless timeFieldName is empty,
// only that column may have them.
func findSerialColumns(header []string, rows []csvRecord, timeFieldName string) serialColumns {
	found := noSerialColumns
	for index := range header {
		name := getCell(header, index)
		field := eventtime.LookupField([]byte(name))
		if name == batch.TimeName {
			return noSerialColumns
		} else if timeFieldName != "" && name != timeFieldName || timeFieldName == "" && field == nil {
			continue
		}
		decimalCount, isSerial := measureDayCounts(rows, index, minSerial, maxSerial)
		switch {
		case !isSerial && slices.ContainsFunc(rows, func(row csvRecord) bool { return isTime(getCell(row.cells, index)) }):
			return noSerialColumns
		case !isSerial || found != noSerialColumns:
		case decimalCount >= secondDecimalCount, decimalCount > 0 && (timeFieldName != "" || field.IsInstant()):
			found.dateIndex = index // A duration in a column such as time has fewer decimals.
		case decimalCount == 0 && eventtime.LookupField([]byte(getCell(header, index+1))) != nil:
			if decimalCount, _ := measureDayCounts(rows, index+1, 0, 1); decimalCount > 0 && (timeFieldName != "" || field.IsInstant()) {
				found = serialColumns{index, index + 1}
			}
		}
	}
	return found
}

func isTime(cell string) bool {
	parser := eventtime.Parser{Settings: eventtime.Settings{DateOrder: eventtime.DayFirst}, ReceiptTime: convertSerial(maxSerial)}
	unixNanos, ok := parser.ParseValue([]byte(cell))
	if !ok {
		parser.DateOrder = eventtime.MonthFirst
		unixNanos, ok = parser.ParseValue([]byte(cell))
	}
	return ok && time.Unix(0, unixNanos).UTC().Year() >= 1990
}

func convertSerial(days float64) time.Time {
	return time.Unix(0, int64((days-unixEpochSerial)*float64(24*time.Hour))).UTC()
}

// appendTime appends the member _time and a comma if cells has a serial date. It has no zone, so the sender's time_zone applies.
func (c serialColumns) appendTime(row *Row, cells []string) {
	days, decimalCount := parseDayCount(getCell(cells, c.dateIndex))
	if days < minSerial || days >= maxSerial {
		return
	}
	if c.timeOfDayIndex >= 0 {
		var fraction float64
		if fraction, decimalCount = parseDayCount(getCell(cells, c.timeOfDayIndex)); fraction < 0 || fraction >= 1 {
			return
		}
		days += fraction
	}
	precision := time.Second
	if decimalCount >= millisecondDecimalCount {
		precision = time.Millisecond
	}
	row.Event = convertSerial(days).Round(precision).AppendFormat(append(row.Event, `"_time":"`...), "2006-01-02T15:04:05.999")
	row.Event, row.Notice = append(row.Event, `",`...), cmp.Or(row.Notice, noticeSerialDate)
}
