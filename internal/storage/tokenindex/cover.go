package tokenindex

import (
	"cmp"
	"slices"
)

// Coverage is the files for which one index answers.
type Coverage struct {
	// Numbers is sorted, and holds the index's numbers of the files. Positions holds their indexes in the argument of [AssignFiles].
	Numbers   []uint16
	Positions []int32
}

// AssignFiles returns the coverage of each of headers, and assigns no file twice. It prefers the index with the most of files and then
// the smallest, so the output of a merge takes all files from its inputs.
func AssignFiles(headers []*Header, files []FileKey) []Coverage {
	positions := make(map[FileKey]int32, len(files))
	for position, key := range files {
		positions[key] = int32(position)
	}
	coverages, order := make([]Coverage, len(headers)), make([]int, len(headers))
	for index, header := range headers {
		order[index] = index
		for number, key := range header.Files {
			if position, exists := positions[key]; exists {
				coverages[index].Numbers, coverages[index].Positions = append(coverages[index].Numbers, uint16(number)), append(coverages[index].Positions, position)
			}
		}
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Or(len(coverages[b].Numbers)-len(coverages[a].Numbers), len(headers[a].Files)-len(headers[b].Files))
	})
	isAssigned := make([]bool, len(files))
	for _, index := range order {
		all := coverages[index]
		kept := Coverage{all.Numbers[:0], all.Positions[:0]}
		for element, position := range all.Positions {
			if !isAssigned[position] {
				isAssigned[position], kept.Numbers, kept.Positions = true, append(kept.Numbers, all.Numbers[element]), append(kept.Positions, position)
			}
		}
		coverages[index] = kept
	}
	return coverages
}
