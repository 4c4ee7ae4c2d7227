//go:build ignore

// This program compares the size of log lines as text with that of templates and one column per variable.
//
//	duckdb -json -c "SELECT log AS line FROM 'segment.parquet' LIMIT 500000" | go run template_columns.go
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// variablePattern is a UUID, or a run of letters and digits that has a digit.
var variablePattern = regexp.MustCompile(`[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[A-Za-z]*\d[A-Za-z\d]*`)

func main() {
	var rows []struct{ Line string }
	if err := json.NewDecoder(os.Stdin).Decode(&rows); err != nil {
		log.Fatal(err)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		log.Fatal(err)
	}
	measureBytesPerLine := func(data []byte) (size float64) {
		for block := range slices.Chunk(data, 256<<10) {
			size += float64(len(encoder.EncodeAll(block, nil))) / float64(len(rows))
		}
		return size
	}
	var text, templates, codes, shortColumns []byte
	var columns [][][]byte
	templateIndexes := map[string]int{}
	for _, row := range rows {
		template, variables := variablePattern.ReplaceAllString(row.Line, "\x01"), variablePattern.FindAllString(row.Line, -1)
		index, exists := templateIndexes[template]
		if !exists {
			index, templateIndexes[template] = len(columns), len(columns)
			templates, columns = fmt.Appendln(templates, template), append(columns, make([][]byte, len(variables)))
		}
		text, codes = fmt.Appendln(text, row.Line), fmt.Appendln(codes, index)
		for position, variable := range variables {
			columns[index][position] = fmt.Appendln(columns[index][position], variable)
		}
	}
	splitSize := measureBytesPerLine(templates) + measureBytesPerLine(codes)
	for _, column := range slices.Concat(columns...) {
		if len(column) < 512 { // A frame of its own would cost more than it saves.
			shortColumns = append(shortColumns, column...)
		} else {
			splitSize += measureBytesPerLine(column)
		}
	}
	fmt.Printf("text %.1f B/line, split %.1f B/line, %d templates\n", measureBytesPerLine(text), splitSize+measureBytesPerLine(shortColumns), len(columns))
}
