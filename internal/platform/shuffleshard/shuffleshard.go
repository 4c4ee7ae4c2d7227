// Package shuffleshard assigns keys to members by rendezvous hashing. Adding or
// removing a member moves only the keys that rank it, and a larger shard of a
// key contains each smaller one.
package shuffleshard

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// Select returns the count members that rank highest for key, best first. It does not modify members.
func Select[Member any](key string, members []Member, getName func(Member) string, count int) []Member {
	type candidate struct {
		score uint64
		index int
	}
	seed := xxh3.HashString(key)
	candidates := make([]candidate, len(members))
	for index, member := range members {
		candidates[index] = candidate{xxh3.HashStringSeed(getName(member), seed), index}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	selected := make([]Member, min(count, len(members)))
	for rank := range selected {
		selected[rank] = members[candidates[rank].index]
	}
	return selected
}

// SelectAcrossZones is Select, except that it takes the best member of every zone before the second best of any, and so on.
func SelectAcrossZones[Member any](key string, members []Member, getNameAndZone func(Member) (name, zone string), count int) []Member {
	var rounds [][]Member
	zoneSizes := map[string]int{}
	for _, member := range Select(key, members, func(member Member) string {
		name, _ := getNameAndZone(member)
		return name
	}, len(members)) {
		_, zone := getNameAndZone(member)
		round := zoneSizes[zone]
		if zoneSizes[zone]++; round >= count {
			continue
		}
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], member)
	}
	return slices.Concat(rounds...)[:min(count, len(members))]
}

// ComputeScores returns the score of each name for key. Select ranks the highest first.
func ComputeScores(key string, names []string) []uint64 {
	seed, scores := xxh3.HashString(key), make([]uint64, len(names))
	for index, name := range names {
		scores[index] = xxh3.HashStringSeed(name, seed)
	}
	return scores
}

// Pick returns the index of the name that Select would rank first for key, or -1 if names is empty.
func Pick(key string, names []string) int {
	seed := xxh3.HashString(key)
	bestIndex, bestScore := -1, uint64(0)
	for index, name := range names {
		if score := xxh3.HashStringSeed(name, seed); bestIndex < 0 || score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}
