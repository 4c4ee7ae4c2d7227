package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// roundingTolerance covers sums of floats that are added in another order.
const roundingTolerance = 1e-9

// answer holds result rows as text, so that those of different systems can be compared.
type answer [][]string

func convertRows(rows [][]json.RawMessage) answer {
	result := make(answer, len(rows))
	for index, row := range rows {
		for _, cell := range row {
			text := string(cell)
			if cell[0] == '"' {
				_ = json.Unmarshal(cell, &text) // The whole reply has been parsed before.
			}
			result[index] = append(result[index], text)
		}
	}
	return result
}

// normalize rewrites times and numbers in one form and sorts the rows.
func (a answer) normalize() answer {
	for _, row := range a {
		for index, cell := range row {
			if parsed, err := time.Parse(time.DateTime, cell); err == nil {
				row[index] = parsed.Format(time.RFC3339Nano)
			} else if parsed, err := time.Parse(time.RFC3339, cell); err == nil {
				row[index] = parsed.Format(time.RFC3339Nano)
			} else if _, err := strconv.ParseFloat(cell, 64); err == nil {
				row[index] = strings.TrimSuffix(cell, ".0")
			}
		}
	}
	slices.SortFunc(a, slices.Compare)
	return a
}

// findDifference describes the first difference from expected in the first columnCount columns, or returns "".
func (a answer) findDifference(expected answer, columnCount int, tolerance float64) string {
	if len(a) != len(expected) {
		return fmt.Sprintf("%d rows, expected %d", len(a), len(expected))
	}
	isEqual := func(actual, expected string) bool {
		if actual == expected {
			return true
		}
		x, errX := strconv.ParseFloat(actual, 64)
		y, errY := strconv.ParseFloat(expected, 64)
		return errX == nil && errY == nil && math.Abs(x-y) <= (tolerance+roundingTolerance)*math.Abs(y)
	}
	for index, row := range a {
		if !slices.EqualFunc(row[:min(columnCount, len(row))], expected[index][:min(columnCount, len(expected[index]))], isEqual) {
			return fmt.Sprintf("row %.200q, expected %.200q", row, expected[index])
		}
	}
	return ""
}
