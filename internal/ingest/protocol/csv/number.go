package csv

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const (
	maxNumberBytes     = 40
	noticeDecimalComma = "the table is read with decimal commas, so 12,5 is the number 12.5"
	noticeTextNumber   = "a value such as 1,234 or 12,5 is stored as text; --decimal-separator makes it a number"
)

var (
	// The patterns match a number with a decimal comma or point, or an integer with the other character as its thousands separator.
	commaNumberPattern = regexp.MustCompile(`^-?(0|[1-9]\d*|[1-9]\d{0,2}([.\x{a0}\x{202f}]\d{3})+)(,\d+([eE][-+]\d+)?)?$`)
	pointNumberPattern = regexp.MustCompile(`^-?[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)

	// pointGroupsPattern matches an integer whose points can only separate thousands. With three, it may be an IPv4 address.
	pointGroupsPattern = regexp.MustCompile(`^-?[1-9]\d{0,2}(\.\d{3}){2}$`)

	commaNumberConverter = strings.NewReplacer(".", "", "\u00a0", "", "\u202f", "", ",", ".")
)

// decimalEvidence is the set of decimal separators that some cells must have.
type decimalEvidence uint8

const (
	hasDecimalPoint decimalEvidence = 1 << iota
	hasDecimalComma
)

// numberFormat reads the numbers of one table, where 15.320 is 15320 or 15.32. The sender decides that, or else the other numbers
// of its column, or else those of the table. Those of the first rows and of all earlier rows count.
type numberFormat struct {
	declared, table decimalEvidence
	columns         []decimalEvidence
	// expectsCommas is set for the separator of the locales with decimal commas. Elsewhere 1,2 may be a list.
	expectsCommas bool
}

func mayBeNumber(cell string) bool {
	return cell != "" && len(cell) <= maxNumberBytes && cell[len(cell)-1]-'0' <= 9 && (cell[0] == '-' || cell[0]-'0' <= 9)
}

// isNumber accepts JSON's numbers, without the exponents that also occur in hexadecimal IDs, such as 12e45. REQUIRES: mayBeNumber.
func isNumber(cell string) bool {
	exponentIndex := strings.IndexAny(cell, "eE")
	return strings.Count(cell, ".") <= 1 && json.Valid([]byte(cell)) && (exponentIndex < 0 || strings.Contains(cell, ".") || cell[exponentIndex+1]-'0' > 9)
}

// hasTwoReadings reports whether the number in cell has one separator, which may be that of thousands.
func hasTwoReadings(cell string) bool {
	cell = strings.TrimPrefix(cell, "-")
	index := strings.IndexAny(cell, ".,")
	return index >= 1 && index <= 3 && cell[0] != '0' && len(cell) == index+len(".000") && strings.Trim(cell[index+1:], "0123456789") == ""
}

// addEvidence takes a cell of column. REQUIRES: mayBeNumber.
func (f *numberFormat) addEvidence(column int, cell string) {
	for column >= len(f.columns) {
		f.columns = append(f.columns, 0)
	}
	switch index := strings.LastIndexAny(cell, ".,"); {
	case index < 0 || hasTwoReadings(cell):
	case cell[index] == '.' && f.columns[column]&hasDecimalPoint == 0 && (isNumber(cell) || pointNumberPattern.MatchString(cell)):
		f.columns[column], f.table = f.columns[column]|hasDecimalPoint, f.table|hasDecimalPoint
	case cell[index] == ',' && f.columns[column]&f.table&hasDecimalComma == 0 && commaNumberPattern.MatchString(cell):
		f.columns[column], f.table = f.columns[column]|hasDecimalComma, f.table|hasDecimalComma
	case strings.Count(cell, ".") == 2 && pointGroupsPattern.MatchString(cell):
		f.columns[column] |= hasDecimalComma // It may be a version, so it says nothing about other columns.
	}
}

// convertNumber returns cell as a JSON number, or "" if it is text. REQUIRES: mayBeNumber.
func (f *numberFormat) convertNumber(column int, cell string) (number, notice string, err error) {
	f.addEvidence(column, cell)
	evidence := f.declared
	for _, fallback := range [...]decimalEvidence{f.columns[column], f.table} {
		if evidence == 0 {
			evidence = fallback
		}
	}
	allowsCommas := f.declared == hasDecimalComma || f.declared == 0 && f.expectsCommas
	switch isPlain := isNumber(cell); {
	case isPlain && (!hasTwoReadings(cell) || evidence == hasDecimalPoint || evidence == 0 && !f.expectsCommas):
		return cell, "", nil
	case isPlain && (evidence != hasDecimalComma || !allowsCommas):
		return "", "", fmt.Errorf("%s may have a decimal point or a thousands separator: "+
			"name the decimal separator with the query parameter decimal_separator, or with --decimal-separator of zorvane ingest", cell)
	case pointNumberPattern.MatchString(cell) && (f.declared == hasDecimalPoint || strings.Contains(cell, ".") ||
		f.declared == 0 && f.columns[column] == hasDecimalPoint):
		return strings.ReplaceAll(cell, ",", ""), "", nil
	case !commaNumberPattern.MatchString(cell) && !pointNumberPattern.MatchString(cell), strings.Count(cell, ".") == 3 && !strings.Contains(cell, ","): // An IPv4 address
		return "", "", nil
	case allowsCommas && commaNumberPattern.MatchString(cell) &&
		(evidence == hasDecimalComma || strings.Contains(cell, ",") && (evidence != hasDecimalPoint || !hasTwoReadings(cell))):
		return commaNumberConverter.Replace(cell), noticeDecimalComma, nil
	}
	return "", noticeTextNumber, nil
}

// convertID returns cell if it is the shortest spelling of its number, or an integer as a data frame writes it (7.0), and otherwise "".
// So distinct IDs, such as 1.1 and 1.10, stay distinct, and no other row decides the type of one. REQUIRES: mayBeNumber.
func (f *numberFormat) convertID(cell string) (number string) {
	if integer, err := strconv.ParseInt(cell, 10, 64); err == nil {
		number = strconv.FormatInt(integer, 10)
	} else if value, err := strconv.ParseFloat(cell, 64); err == nil && strings.Contains(cell, ".") &&
		(!hasTwoReadings(cell) || f.declared == hasDecimalPoint || f.declared == 0 && !f.expectsCommas) {
		number = strconv.FormatFloat(value, 'f', -1, 64)
	}
	if number == "" || number != cell && number+".0" != cell {
		return ""
	}
	return cell
}
