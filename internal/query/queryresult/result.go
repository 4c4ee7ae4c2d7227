// Package queryresult holds the results, partial results and statistics that pass between the engine, workers and gateways.
package queryresult

import (
	"github.com/zorvane/zorvane/internal/query/plan"
)

// ScanStats counts the work of scans.
type ScanStats struct {
	RowGroupsScanned            int64
	RowGroupsPrunedByTime       int64
	RowGroupsPrunedByStatistics int64
	RowGroupsPrunedByBloom      int64
	RowsScanned                 int64
	RowsMatched                 int64
	BytesRead                   int64
}

// Add adds other to s.
func (s *ScanStats) Add(other ScanStats) {
	s.RowGroupsScanned += other.RowGroupsScanned
	s.RowGroupsPrunedByTime += other.RowGroupsPrunedByTime
	s.RowGroupsPrunedByStatistics += other.RowGroupsPrunedByStatistics
	s.RowGroupsPrunedByBloom += other.RowGroupsPrunedByBloom
	s.RowsScanned += other.RowsScanned
	s.RowsMatched += other.RowsMatched
	s.BytesRead += other.BytesRead
}

// Result is a finalized query result.
type Result struct {
	Columns  []string
	RowCount int
	// NextCursor continues a pageable query whose LIMIT was reached; otherwise it is empty.
	NextCursor string
	// Warnings name likely mistakes in the statement.
	Warnings []string
	// Rows is a JSON array of RowCount arrays. It is the last field, so that a reply can send it without a copy.
	Rows SharedBytes
}

// Stats counts the work of tasks.
type Stats struct {
	Scan ScanStats
	// FilesScanned counts the files that were opened, and FilesCached the slices, or the files of a tail, whose result was reused.
	FilesScanned, FilesCached int64
	// ObjectReads counts range reads from the object store, without retries and hedges.
	ObjectReads int64
	// PresentFields holds those of the plan's NamedFields that the scanned files have, or those of the reused slices.
	PresentFields plan.FieldSet
}

// Add adds other to s.
func (s *Stats) Add(other Stats) {
	s.Scan.Add(other.Scan)
	s.FilesScanned += other.FilesScanned
	s.FilesCached += other.FilesCached
	s.ObjectReads += other.ObjectReads
	s.PresentFields |= other.PresentFields
}
