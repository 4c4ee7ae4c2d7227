package sealing

import (
	"errors"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/storage/segment"
)

// maxAssignmentSteps bounds the search, which is exponential in general, to a few seconds.
const maxAssignmentSteps = 1 << 27

var (
	errNoAssignment       = errors.New("no set of unreferenced packs has exactly the files that its entry describes")
	errSeveralAssignments = errors.New("the files of the unreferenced packs fit its sections in several ways")
	errSearchTooLong      = errors.New("the files of the unreferenced packs have too many possible sections")
)

// sectionRemainder is what the files that a section still lacks must add up to.
type sectionRemainder struct{ fileCount, byteCount, rowCount int64 }

// assignmentSearch finds the sections of the files of packs. A file does not name its tenant or table.
type assignmentSearch struct {
	manifest   packmeta.Entry
	packs      [][]segment.Info
	remainders []sectionRemainder
	// current and solution have the section of each file, by pack. They have none for a pack that the manifest did not have.
	current, solution [][]int
	stepCount         int
}

// assignSections returns the section of manifest for each file of packs, and none for those of the packs that it did not have.
//
// Invariant: the result is the only one with the entry's number of packs, and with each section's numbers of files, bytes and rows, and its time
// range. If packs has all original packs, that is their assignment, so no file gets another tenant, and no pack that lost its commit is adopted beside the one that won.
func assignSections(manifest packmeta.Entry, packs [][]segment.Info) ([][]int, error) {
	s := &assignmentSearch{manifest: manifest, packs: packs, current: make([][]int, len(packs))}
	for item, section := range manifest.Manifest.Sections {
		s.remainders = append(s.remainders, sectionRemainder{int64(section.FileCount), section.ByteCount, manifest.Segments[item].RowCount})
	}
	if err := s.visitPack(0, manifest.Manifest.PackCount); err != nil {
		return nil, err
	} else if s.solution == nil {
		return nil, errNoAssignment
	}
	return s.solution, nil
}

// visitPack tries each way to choose neededCount of the packs from index on.
func (s *assignmentSearch) visitPack(index, neededCount int) error {
	switch {
	case neededCount == 0:
		return s.recordSolution()
	case len(s.packs)-index < neededCount:
		return nil
	}
	if err := s.visitFile(index, neededCount, 0); err != nil {
		return err
	}
	return s.visitPack(index+1, neededCount)
}

// visitFile tries each section from firstSection on for the next file of pack index, whose files are in the order of the sections.
func (s *assignmentSearch) visitFile(index, neededCount, firstSection int) error {
	position := len(s.current[index])
	if position == len(s.packs[index]) {
		return s.visitPack(index+1, neededCount-1)
	}
	file := &s.packs[index][position]
	for item := firstSection; item < len(s.remainders); item++ {
		if s.stepCount++; s.stepCount > maxAssignmentSteps {
			return errSearchTooLong
		}
		before, summary := s.remainders[item], &s.manifest.Segments[item]
		after := sectionRemainder{before.fileCount - 1, before.byteCount - file.Size, before.rowCount - file.RowCount}
		if !isInTimeRange(file, summary) || min(after.fileCount, after.byteCount, after.rowCount) < 0 || after.fileCount == 0 && after != (sectionRemainder{}) {
			continue
		}
		s.remainders[item], s.current[index] = after, append(s.current[index], item)
		err := s.visitFile(index, neededCount, item)
		if s.remainders[item], s.current[index] = before, s.current[index][:position]; err != nil {
			return err
		}
	}
	return nil
}

func isInTimeRange(file *segment.Info, summary *packmeta.Segment) bool {
	return summary.MinTime <= file.MinTime && file.MaxTime <= summary.MaxTime
}

// recordSolution keeps s.current if it completes every section.
func (s *assignmentSearch) recordSolution() error {
	if s.stepCount += len(s.remainders); slices.ContainsFunc(s.remainders, func(r sectionRemainder) bool { return r.fileCount > 0 }) {
		return nil
	}
	minTimes, maxTimes := slices.Repeat([]int64{math.MaxInt64}, len(s.remainders)), slices.Repeat([]int64{math.MinInt64}, len(s.remainders))
	solution := make([][]int, len(s.current))
	for index, sections := range s.current {
		for position, item := range sections {
			minTimes[item], maxTimes[item] = min(minTimes[item], s.packs[index][position].MinTime), max(maxTimes[item], s.packs[index][position].MaxTime)
		}
		solution[index], s.stepCount = slices.Clone(sections), s.stepCount+len(sections)
	}
	for item, summary := range s.manifest.Segments {
		if minTimes[item] != summary.MinTime || maxTimes[item] != summary.MaxTime {
			return nil
		}
	}
	if s.solution != nil {
		return errSeveralAssignments
	}
	s.solution = solution
	return nil
}
