package csv

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
)

// An extended log names its columns in a directive, as the W3C format of IIS and CloudFront and that of Zeek do.
var (
	firstDirectivePattern  = regexp.MustCompile(`^#(Version: |Software: |Fields: |separator )`)
	fieldsDirectivePattern = regexp.MustCompile(`^#(?:Fields: |fields\t)(.+)`)
)

// parseFieldsDirective returns the column names in text, or nil if it is another directive.
func parseFieldsDirective(text []byte) []string {
	match := fieldsDirectivePattern.FindSubmatch(text)
	if match == nil {
		return nil
	}
	return strings.FieldsFunc(string(match[1]), func(character rune) bool { return strings.ContainsRune(" \t\r,", character) })
}

// isFlowLogHeader reports whether line names the columns of an Amazon VPC flow log.
func isFlowLogHeader(line []byte) bool {
	names := strings.Fields(string(line))
	return slices.Contains(names, "srcaddr") && slices.Contains(names, "start") && len(bytes.Trim(line, "abcdefghijklmnopqrstuvwxyz- \r\n")) == 0
}

// IsLogTable reports whether input starts as an extended log or a flow log.
// REQUIRES: input buffers at least SampleBytes.
func IsLogTable(input *bufio.Reader) (bool, error) {
	_, isFound, err := detectLogDialect(input)
	return isFound, err
}

// detectLogDialect reads up to the first row, and no further, so that a pipe is not delayed.
func detectLogDialect(input *bufio.Reader) (detected dialect, isFound bool, err error) {
	detected = dialect{separator: ' ', lineEnd: '\n', isLog: true, serialColumns: noSerialColumns}
	line, err := peekLine(input, 0)
	if isFlowLogHeader(line) {
		detected.headerLine = 1
		return detected, true, err
	} else if !firstDirectivePattern.Match(line) {
		return dialect{}, false, err
	}
	offset := 0
	for len(line) > 0 && (line[0] == '#' || len(bytes.TrimSpace(line)) == 0) {
		if parseFieldsDirective(line) != nil {
			if isFound = true; bytes.ContainsRune(line, ',') {
				detected.separator = ','
			} else if bytes.ContainsRune(line, '\t') {
				detected.separator = '\t'
			}
		}
		offset += len(line)
		line, err = peekLine(input, offset)
	}
	if detected.separator == ' ' && bytes.ContainsRune(line, '\t') { // CloudFront separates only the names with spaces.
		detected.separator = '\t'
	}
	// An input that ends after directives is a log whose #Fields directive is not written yet.
	return detected, isFound || len(line) == 0 && offset < SampleBytes, err
}

// peekLine returns the line at offset of the unread input, as far as it is within SampleBytes.
func peekLine(input *bufio.Reader, offset int) (line []byte, err error) {
	for offset+len(line) < SampleBytes && !bytes.HasSuffix(line, []byte("\n")) {
		sample, err := input.Peek(offset + len(line) + 1)
		if errors.Is(err, io.EOF) {
			return sample[offset:], nil
		} else if err != nil && !errors.Is(err, ErrPaused) {
			return nil, err
		}
		line = sample[offset:]
	}
	return line, nil
}
